"""A write that `resolve` reported as aborted appears after `recover` (P4; a documented limit in docs/recovery.md).

Only the leader logs a put. The other two servers abort it while the leader is down, and are then lost.
CONTROL=1 lets the former leader catch up before that loss.
"""

import subprocess
import time

import cluster
import recovery_cluster as harness


def run_scenario() -> None:
    harness.start_cluster(storage_count=6, shard_count=1)
    time.sleep(8)
    status = cluster.get_status()
    leader_names = [
        node["name"] for node in status["nodes"] if node.get("leader_count", 0) > (node["name"] == status["control_leader"])
    ]
    if len(leader_names) != 1:
        raise RuntimeError(f"expected one shard leader, got {leader_names}")
    other_names = [name for name in harness.list_names("metadata") if name not in leader_names]
    write_id = harness.require_cli("write-id").strip()
    command = [*cluster.CLI, "put", "-", "runs/manifest.json", "--size", "2", "--write-id", write_id]
    put = cluster.processes["put"] = subprocess.Popen([*command, "--request-timeout", "3s"], stdin=subprocess.PIPE)
    time.sleep(1)
    harness.kill_nodes(other_names)
    put.communicate(b"{}", timeout=30)
    if put.returncode != 5:
        raise RuntimeError(f"put exited with {put.returncode}, expected 5")
    harness.kill_nodes(leader_names)
    harness.start_nodes(other_names)
    outcome = cluster.run_cli("resolve", "runs/manifest.json", write_id).stdout
    if "abort" not in outcome:
        raise RuntimeError(f"resolve printed {outcome!r}, expected an abort")
    if harness.IS_CONTROL:
        harness.start_nodes(leader_names)
        cluster.check_health("before the loss", 60)
        time.sleep(5)
        harness.kill_nodes(leader_names)
    harness.empty_nodes(other_names)
    harness.start_nodes(harness.list_names("metadata"))
    time.sleep(4)
    harness.require_recover()
    print(outcome, cluster.run_cli("resolve", "runs/manifest.json", write_id).stdout, sep="")
    cluster.check_value("exit code of a stat of the aborted write", cluster.run_cli("stat", "runs/manifest.json").returncode, 3)


cluster.run_test(run_scenario)
