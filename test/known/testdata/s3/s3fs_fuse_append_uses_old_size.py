"""An append on a default s3fs-fuse mount writes inside a longer version, and commits that (S3-15, S3-2, P2).

The kernel appends at the size that it had before `open`. Needs root and /dev/fuse. CONTROL=1 omits the earlier stat.
"""

import os
import subprocess
import time

import cluster
import s3_support as s3

OLD_CONTENT, NEW_CONTENT = b"A" * 1000, b"B" * 1500


def run_scenario():
    s3.start_default_cluster()
    s3.mount_bucket()
    s3.put_content("log", OLD_CONTENT)
    if not s3.IS_CONTROL:
        os.stat("mount/log")
    s3.put_content("log", NEW_CONTENT)
    time.sleep(3)
    subprocess.run(["sh", "-c", "echo line >> mount/log"], check=False)
    content = s3.get_content("log")
    is_right = content in (NEW_CONTENT, NEW_CONTENT + b"line\n")
    actual = f"{len(content)} bytes, with the line at offset {content.find(b'line')}"
    cluster.check_condition("stored object", is_right, "the new version, with the line at its end or without it", actual)


cluster.run_test(run_scenario, needs_mounts=True)
