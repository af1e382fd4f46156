"""A slow CopyObject into a versioned bucket sends nothing within the default read timeout of s3fs (S3-2).

CONTROL=1 leaves the bucket unversioned.
"""

import cluster
import s3_support as s3

READ_TIMEOUT_SECONDS = 15


def run_scenario():
    # With a sole voter, the lookup of the source would wait for the witnesses on the paused servers.
    s3.start_default_cluster(replica_count=3)
    if not s3.IS_CONTROL:
        s3.enable_versioning()
    s3.put_content("source", b"A" * 8 * cluster.MIB)
    s3.pause_storage_servers(READ_TIMEOUT_SECONDS + 2)
    headers = {"x-amz-copy-source": "runs/source"}
    response = s3.send_request("PUT", "copy", headers=headers, timeout_seconds=READ_TIMEOUT_SECONDS)
    if b"TimeoutError" not in response.body:
        s3.require_status(response, 200)
    cluster.check_condition("the copy", response.status == 200, "status 200", f"{response.status} {response.body[:40]}")


cluster.run_test(run_scenario)
