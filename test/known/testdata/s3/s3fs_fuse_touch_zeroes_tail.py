"""`touch` through s3fs-fuse 1.90 replaces the tail of another client's longer version with zeros (P1, S3-2).

The file is open read-only, and s3fs-fuse uploads the zeros as a part. Needs root and /dev/fuse. CONTROL=1 closes it first.
"""

import subprocess

import cluster
import s3_support as s3
from cluster import MIB

OLD_CONTENT, NEW_CONTENT = b"A" * 26 * MIB, b"B" * 32 * MIB
HEADERS = {"x-amz-meta-mode": "33188"}


def run_scenario():
    s3.start_default_cluster()
    s3.mount_bucket()
    s3.require_status(s3.send_request("PUT", "reads", body=OLD_CONTENT, headers=HEADERS), 200)
    with open("mount/reads", "rb") as reader:
        if s3.IS_CONTROL:
            reader.close()
        s3.require_status(s3.send_request("PUT", "reads", body=NEW_CONTENT, headers=HEADERS), 200)
        subprocess.run(["touch", "mount/reads"], check=False)
    content = s3.get_content("reads")
    actual = f"{len(content)} bytes, with {content.count(0)} zeros"
    cluster.check_condition("stored object", content == NEW_CONTENT, "NEW_CONTENT", actual)


cluster.run_test(run_scenario, needs_mounts=True)
