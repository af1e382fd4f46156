"""zarr 3 reads a shard's index as a suffix, and then a chunk at offset 0. This replays its requests through s3fs.

Expected (P2): the chunk that the index describes, or a refusal. CONTROL=1 overwrites the shard before the read.
"""

import cluster
import s3_support as s3

CHUNK_BYTES, INDEX_BYTES = 21, 68
OLD_SHARD = b"3" * CHUNK_BYTES + b"A" * INDEX_BYTES
NEW_SHARD = b"1" * CHUNK_BYTES + b"3" * CHUNK_BYTES + b"B" * INDEX_BYTES


def read_range(byte_range: str) -> s3.Response:
    headers = {"user-agent": "aiobotocore/3.1.0", "range": f"bytes={byte_range}"}
    return s3.require_status(s3.send_request("GET", "depth.zarr/c/0", headers=headers), 206, 412)


def run_scenario() -> None:
    s3.start_default_cluster()
    s3.put_content("depth.zarr/c/0", NEW_SHARD if s3.IS_CONTROL else OLD_SHARD)
    index = read_range(f"-{INDEX_BYTES}").body
    s3.put_content("depth.zarr/c/0", NEW_SHARD)
    offset = 0 if OLD_SHARD.endswith(index) else CHUNK_BYTES
    chunk = read_range(f"{offset}-{offset + CHUNK_BYTES - 1}")
    is_right = (chunk.status == 412) or (chunk.body == b"3" * CHUNK_BYTES)
    cluster.check_condition("a chunk that both versions share", is_right, "its bytes or 412", chunk.body)


cluster.run_test(run_scenario)
