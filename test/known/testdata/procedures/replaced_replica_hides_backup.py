"""'recover' without --backup must refuse if a backup has later writes than its source.

metadata-1 is replaced while it is down, the first backup follows, and the other servers are lost.
CONTROL=1 also takes a backup before metadata-1 stops.
"""

import time

import cluster
import recovery_cluster as harness


def run_scenario() -> None:
    harness.start_cluster(storage_count=6, shard_count=4, repair_delay="10s")
    cluster.put_objects("old", 20, 70000)
    if harness.IS_CONTROL:
        harness.require_cli("backup", "backup")
    time.sleep(3)
    cluster.stop_process("metadata-1")
    harness.add_nodes(["metadata-4"])
    time.sleep(25)
    if not cluster.wait_until(lambda: cluster.get_status()["under_replicated_shard_count"] == 0, 120):
        raise RuntimeError("the replicas of metadata-1 were not replaced")
    objects = cluster.put_objects("new", 60, 70000)
    harness.require_cli("backup", "backup")
    names = harness.list_names("metadata")
    harness.empty_nodes(names[1:])
    harness.start_nodes(names)
    time.sleep(4)
    result = harness.run_recover("--accept-data-loss")
    print(result.stdout, result.stderr)
    if "--accept-unverified-writes" in result.stderr:
        result = harness.run_recover("--accept-data-loss", "--accept-unverified-writes")
        print(result.stdout, result.stderr)
    cluster.check_value("recover refuses and names --backup", "--backup" in result.stderr, True)
    result = harness.run_recover("--accept-data-loss", "--backup", "backup")
    print(result.stdout, result.stderr)
    cluster.check_objects("of the puts in the backup", objects)


cluster.run_test(run_scenario)
