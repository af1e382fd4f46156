"""Status and maintenance count a witness that cannot save its state toward the quorum.

Trigger: six storage servers in three racks, so that all are witnesses and none has a successor. The file system of storage-1's
data_directory becomes read-only. Its data disk stays intact.
Result: status names the witness, yet says that reads survive the loss of a rack, and `maintenance start rack rack-3` is accepted.
Without rack-3, the shards that metadata-3 led elect no leader, and their gets fail with exit code 6.
Frequency: every run.
Cause: summarizeSurvival and addWitnessSet (internal/cluster/admin/survival.go) and checkWitnessesDuring
(internal/metadata/control/maintenance_check.go) ignore WitnessFailure, although elections and commits need a quorum of
writable witnesses while a voter is down.
"""

import os
import time

import cluster
import witness_support as support

KEY_COUNT = 24


def run_scenario():
    for index in range(3):
        support.add_node(f"metadata-{index + 1}", rack=f"rack-{index + 1}")
    cluster.mount_ext4("data/storage-1", 64)
    for index in range(6):
        disk_path = cluster.create_disk_directory(f"disks/storage-{index + 1}")
        support.add_node(f"storage-{index + 1}", rack=f"rack-{index // 2 + 1}", disks=[disk_path])
    support.start_cluster(max_fragments_per_rack=2)
    if support.put_keys(KEY_COUNT, 200 * cluster.KIB) != {0: KEY_COUNT}:
        raise RuntimeError("the initial puts failed")

    if not support.IS_CONTROL:
        # ext4 stops writing, as it does after an error with errors=remount-ro. The server's data disk stays intact.
        cluster.run_command("mount", "-o", "remount,abort", os.path.abspath("data/storage-1"))
        support.require_condition("status names the witness", lambda: cluster.get_status()["witnesses"].get("problems"), 30)
    time.sleep(10)
    support.print_status()
    is_survival_claimed = cluster.get_status()["survival"]["rack"]["keeps_reads"]
    maintenance = cluster.run_cli("maintenance", "start", "rack", "rack-3")
    print(f"maintenance start exited with {maintenance.returncode}: {maintenance.stderr.strip()}")
    if not is_survival_claimed and maintenance.returncode != 0:
        return

    support.kill_nodes(["metadata-3", "storage-5", "storage-6"])
    time.sleep(10)
    cluster.check_value("exit codes of gets without rack-3", support.get_keys(KEY_COUNT), {0: KEY_COUNT})
    support.print_status()


support.run_test(run_scenario)
