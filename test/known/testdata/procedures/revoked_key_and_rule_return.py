"""A revoked key and a removed lifecycle rule return after a restore (the documented boundary of REC-12).

All nodes crash just after both changes, and the metadata servers are lost. CONTROL=1 waits 15 s before the crash.
"""

import re
import subprocess
import time
from pathlib import Path

import cluster
import operator_support as support
import recovery_cluster as harness


def run_scenario() -> None:
    harness.start_cluster(storage_count=6, shard_count=2)
    cluster.put_objects("old", 1, 100)
    support.set_expiry_rule("old/", 30)
    harness.require_cli("key", "create", "instrument", "--read", "runs", "--output", "instrument.toml")
    harness.require_cli("backup", "backup")
    harness.require_cli("key", "revoke", re.findall(r"access_key = .(\w+)", Path("instrument.toml").read_text())[0])
    if (status := cluster.send_request("DELETE", "", {"lifecycle": ""}).status) != 204:
        raise RuntimeError(f"DeleteBucketLifecycle returned {status}")
    time.sleep(15 if harness.IS_CONTROL else 0)
    harness.kill_nodes(harness.node_names)
    harness.empty_nodes(harness.list_names("metadata"))
    harness.start_nodes(harness.node_names[1:])
    time.sleep(3)
    harness.require_recover("--backup", "backup")
    harness.start_nodes(["gateway-1"])
    cluster.check_health("after the restore", 60)
    harness.require_cli("confirm-recovery")
    command = [cluster.BINARY, "--config", "instrument.toml", "stat", "runs/old/000000"]
    exit_code = subprocess.run(command, capture_output=True, timeout=100, check=False).returncode
    cluster.check_condition("exit code of a stat with the revoked key", exit_code != 0, "not 0", exit_code)
    cluster.check_value("status of GetBucketLifecycle", cluster.send_request("GET", "", {"lifecycle": ""}).status, 404)


cluster.run_test(run_scenario)
