"""An undelete moves a version's LastModified, so a point-in-time read returns an older version than was current.

Expected (P3, S3-17): a read at a time at which B was current returns B, before and after a delete and an undelete.
CONTROL=1 removes the delete marker through S3 instead of `cpstore undelete`. Needs rclone and mc (RCLONE, MC, or PATH).
"""

import datetime
import time

import cluster
import s3_support as support


def read_at(timestamp):
    url = f"http://{cluster.GATEWAY_ADDRESS}"
    commands = {
        "rclone": [support.find_program("RCLONE", "rclone"), "cat", "--s3-version-at", timestamp, "store:runs/latest"],
        "mc": [support.find_program("MC", "mc"), "cat", "--rewind", timestamp, "store/runs/latest"],
    }
    results = {name: support.run_tool(command, url) for name, command in commands.items()}
    return {name: (result.returncode, result.stdout) for name, result in results.items()}


def run_scenario():
    support.start_default_cluster()
    cluster.run_command(*cluster.CLI, "bucket", "update", "runs", "--retain", "30d")
    support.put_content("latest", b"A")
    time.sleep(1.1)
    support.put_content("latest", b"B")
    time.sleep(2)
    timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(1.1)
    marker_id = support.require_status(support.send_request("DELETE", "latest"), 204).headers["x-amz-version-id"]
    expected = {"rclone": (0, "B"), "mc": (0, "B")}
    if (actual := read_at(timestamp)) != expected:
        raise RuntimeError(f"the reads at {timestamp} before the undelete returned {actual}")
    if support.IS_CONTROL:
        support.require_status(support.send_request("DELETE", "latest", {"versionId": marker_id}), 204)
    else:
        cluster.run_command(*cluster.CLI, "undelete", "runs/latest")
    cluster.check_value(f"reads at {timestamp} after the undelete", read_at(timestamp), expected)


cluster.run_test(run_scenario)
