"""After a restore, the check of the runs keeps the manifest of a run that was deleted key by key.

The bucket retains versions. After a backup, a run is deleted through S3, its manifest first.
The manifest's shard (one replica) is then lost, and restored from the backup.
CONTROL=1 deletes the run with 'rm --recursive'.
"""

import os
import time
from pathlib import Path

import cluster
import recovery_cluster as harness

PATHS = [f"{index:02}.bam" for index in range(24)]


def run_scenario() -> None:
    harness.start_cluster(metadata_count=3, storage_count=6, shard_count=3, replica_count=1)
    harness.require_cli("bucket", "update", "runs", "--retain", "24h")
    os.mkdir("run")
    for path in PATHS:
        Path(f"run/{path}").write_text(path)
    harness.require_cli("publish", "run", "runs/42")
    lost_names = [cluster.query_cli("locate", "runs/42/manifest.json")["leader"]]
    harness.require_cli("backup", "backup")
    if harness.IS_CONTROL:
        harness.require_cli("rm", "runs/42", "--recursive")
    else:
        for path in ["manifest.json", *PATHS]:
            if (status := cluster.send_request("DELETE", f"42/{path}").status) != 204:
                raise RuntimeError(f"the delete of {path} returned status {status}")
    harness.empty_nodes(lost_names)
    harness.start_nodes(lost_names)
    time.sleep(3)
    harness.log_step(harness.require_recover("--backup", "backup"))
    cluster.check_value("status of the manifest", cluster.send_request("GET", "42/manifest.json").status, 404)


cluster.run_test(run_scenario)
