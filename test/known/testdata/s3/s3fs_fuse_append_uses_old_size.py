"""An append on a default s3fs-fuse mount writes inside a longer version, and commits that (S3-15, S3-2, P2).

The kernel appends at the size that it had before `open`. Needs root and /dev/fuse. CONTROL=1 omits the earlier stat.
"""

import os
import subprocess
import time

import cluster
import s3_support as s3

OLD_CONTENT, NEW_CONTENT = b"A" * 1000, b"B" * 1500


def mount_bucket():
    url = f"http://{cluster.GATEWAY_ADDRESS}"
    environment = s3.build_tool_environment(
        url, AWSACCESSKEYID=cluster.credentials["access_key"], AWSSECRETACCESSKEY=cluster.credentials["secret_key"])
    os.mkdir("mount")
    command = ["s3fs", "runs", "mount", "-f", "-o", f"url={url},use_path_request_style"]
    cluster.processes["s3fs"] = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
    cluster.mount_points.append(os.path.abspath("mount"))
    if not cluster.wait_until(lambda: os.path.ismount("mount"), 30, 0.1):
        raise RuntimeError(f"{command} did not mount")


def run_scenario():
    s3.start_default_cluster()
    mount_bucket()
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
