"""A crashed metadata server with a full disk must restart and delete its replicas, which have been replaced.

CONTROL=1 leaves the disk unfilled.
"""

import time
from pathlib import Path

import cluster
import recovery_cluster as harness

NAME = "metadata-1"


def run_scenario() -> None:
    cluster.mount_tmpfs(f"data/{NAME}", 700)
    harness.start_cluster(
        metadata_count=4, storage_count=3, data_fragments=2, parity_fragments=1, shard_count=4, repair_delay="10s"
    )
    if not cluster.load_bucket("inline", 17000, 4000):
        raise RuntimeError("the load failed")
    harness.kill_nodes([NAME])
    if not harness.IS_CONTROL:
        cluster.fill_file_system(f"data/{NAME}")
    time.sleep(22)
    cluster.start_node(NAME)
    has_joined = cluster.wait_until(lambda: Path(f"{NAME}.log").read_text().count("has joined the cluster") == 2, 30)
    cluster.check_value("the server has joined", has_joined, True)


cluster.run_test(run_scenario, needs_mounts=True)
