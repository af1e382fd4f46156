"""A drain without --force is accepted although its zone lacks the space, so stripes no longer survive the loss of a zone.

Trigger: 4+2 on three zones of three equal storage servers, which are about 75% full. The operator drains one server. The other
eight have space for all fragments, but the two in its zone do not have it for a third of them.
Result: the drain is accepted, and finishes. The two servers fill up, and the remaining fragments go to other zones.
'status --wait' never passes, and the loss of another zone makes objects unreadable. It shows in every run.
Cause: checkFreeSpace and sumWithinFailureDomains (internal/metadata/control/capacity.go) limit the share of a machine
and of a rack, but not that of a zone, and checkZonesAfterDrain (zones.go) counts only machines.
CONTROL=1 fills the disks to about 50%.
"""

import cluster
import procedure_support as support

DISK_SIZE_MIB = 100
OBJECT_SIZE = cluster.MIB
OBJECT_COUNT = 290 if support.IS_CONTROL else 420


def list_node_names() -> list[str]:
    return [node["name"] for node in cluster.get_status()["nodes"]]


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=9, zone_count=3)
    for name in support.list_nodes("storage"):
        support.nodes[name]["disks"] = [cluster.mount_tmpfs(f"disks/{name}", DISK_SIZE_MIB)]
    support.start_cluster(shard_count=4, read_lease="2s", repair_delay="20s")
    cluster.put_objects("object", OBJECT_COUNT, OBJECT_SIZE)
    support.require_health()
    support.log_step(f"{cluster.get_status()['capacity']['max_disk_used_ratio']:.0%} of the fullest disk is used")
    support.require_condition("reads survive the loss of a zone", lambda: support.get_zone_survival()["keeps_reads"], 30)

    result = support.run_cli("drain", "node", "storage-1")
    support.log_step(f"drain node storage-1 exited with {result.returncode}: {result.stderr.strip()}")
    if result.returncode == 0:
        support.require_condition("the drain has finished", lambda: "storage-1" not in list_node_names(), 120)
        support.kill_nodes(["storage-1"])
    cluster.check_health("after the drain", 30)
    support.log_step(support.get_zone_survival())

    support.kill_nodes(support.list_nodes("storage", "zone-2"))
    cluster.check_value("unreadable objects without zone-2", len(support.list_unreadable()), 0)


cluster.run_test(run_scenario, needs_mounts=True)
