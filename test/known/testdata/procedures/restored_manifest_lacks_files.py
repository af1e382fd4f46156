"""A restore from a following backup has manifests without their files, and every step of the procedure passes.

docs/backup.md documents the limit. CONTROL=1 stops publishing 10 s before the loss.
"""

import os
import time
from pathlib import Path

import cluster
import recovery_cluster as harness


def run_scenario() -> None:
    harness.start_cluster(storage_count=6, shard_count=8)
    harness.start_follower("backup")
    os.mkdir("run")
    for index in range(8):
        Path(f"run/{index}.bam").write_bytes(cluster.generate_content(str(index), 70_000))
    for index in range(30):
        harness.require_cli("publish", "run", f"runs/{index}")
        time.sleep(0.3)
    time.sleep(10 if harness.IS_CONTROL else 0)
    names = harness.list_names("metadata")
    harness.empty_nodes(names)
    harness.kill_nodes(["follower"])
    harness.start_nodes(names)
    time.sleep(3)
    harness.require_recover("--backup", "backup")
    cluster.check_health("after the restore", 60)
    harness.require_cli("fsck", "--list-unreadable")
    harness.require_cli("confirm-recovery")
    prefixes = [key.split("/")[0] for key in cluster.list_keys() if key.endswith("/manifest.json")]
    broken_prefixes = [prefix for prefix in prefixes if cluster.run_cli("verify", f"runs/{prefix}").returncode != 0]
    cluster.check_value(f"runs that fail verify, of {len(prefixes)} with a manifest", broken_prefixes, [])


cluster.run_test(run_scenario)
