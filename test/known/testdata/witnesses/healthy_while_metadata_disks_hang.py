"""The verdict is healthy while every put fails, because the disks of the metadata servers hang.

Trigger: writes hang on the file systems of all metadata servers (fsfreeze), as after a failure of shared storage.
With METADATA_COUNT=1 the cluster has one metadata server, so that one hung disk is enough.
Result: 45 s and 60 s later the verdict is healthy and `status --wait` succeeds, while all puts fail with exit code 6.
With two disks of three hung, all puts fail too, and the verdict is only degraded.
Frequency: every run.
Cause: heartbeats report the hang, but only updateNodeLiveness (internal/metadata/control/plan.go) reads DiskHangMs, and its result
reaches status only through a commit of the control group, which hangs too. The leaders keep their groups to serve reads, so
listOutages (internal/cluster/admin/verdict.go) finds no leaderless shard.
"""

import os
import time

import cluster
import witness_support as support

KEY_COUNT = 24
METADATA_COUNT = int(os.environ.get("METADATA_COUNT", "3"))


def run_scenario():
    mount_points = [os.path.abspath(f"data/metadata-{index + 1}") for index in range(METADATA_COUNT)]
    for mount_point in mount_points:
        cluster.mount_ext4(mount_point, 1024)
    support.add_nodes("metadata", METADATA_COUNT)
    support.add_nodes("storage", 8)
    support.start_cluster(replica_count=METADATA_COUNT)
    if support.put_keys(KEY_COUNT) != {0: KEY_COUNT}:
        raise RuntimeError("the initial puts failed")

    frozen_mount_points = [] if support.IS_CONTROL else mount_points
    try:
        cluster.map_concurrently(lambda path: cluster.run_command("fsfreeze", "--freeze", path), frozen_mount_points, METADATA_COUNT)
        time.sleep(45)
        level = cluster.get_status()["verdict"]["level"]
        passes_check = cluster.wait_for_health(10)
        support.print_status()
        exit_codes = support.put_keys(KEY_COUNT)
        print(f"exit codes of puts: {exit_codes}")
        support.print_status()
    finally:
        for mount_point in frozen_mount_points:
            cluster.run_command("fsfreeze", "--unfreeze", mount_point)
    if exit_codes != {0: KEY_COUNT}:
        cluster.check_value("verdict while puts fail", level, "outage")
        cluster.check_value("status --wait succeeds while puts fail", passes_check, False)


support.run_test(run_scenario)
