"""A drain without --force is accepted although the stored stripes then no longer survive the loss of a zone.

Trigger: the cluster has 4+2 on 4, 3 and 3 storage servers in three zones, and a bucket has '--coding 6+3'. The operator
drains a server of a zone that has 3. With VARIANT=earlier, the 6+3 stripes are those of the cluster's earlier coding.
Result: the drain is accepted, and finishes. Every 6+3 stripe then has 4 fragments in zone-1, 'status --wait' never
passes, and the loss of zone-1 makes all 30 objects unreadable. It shows in every run.
Cause: checkZonesAfterDrain (internal/metadata/control/zones.go) tests only the present coding of the settings, and neither
the buckets' RecodePolicy nor ComputeStoredBounds. checkFailureDomains (capacity.go) omits the buckets too.
CONTROL=1 stores only 4+2 stripes.
"""

import os

import cluster
import procedure_support as support

OBJECT_SIZE = 512 * cluster.KIB
HAS_EARLIER_CODING = os.environ.get("VARIANT") == "earlier" and not support.IS_CONTROL


def list_node_names() -> list[str]:
    return [node["name"] for node in cluster.get_status()["nodes"]]


def run_scenario() -> None:
    # zone-1 has 4 storage servers, and the others have 3.
    support.add_nodes(metadata_count=3, storage_count=10, zone_count=3)
    coding: dict = {"data_fragments": 6, "parity_fragments": 3} if HAS_EARLIER_CODING else {}
    support.start_cluster(read_lease="2s", repair_delay="10m", **coding)
    cluster.put_objects("archive", 30, OBJECT_SIZE)
    if HAS_EARLIER_CODING:
        support.require_cli("settings", "--coding", "4+2")
    elif not support.IS_CONTROL:
        support.require_cli("bucket", "update", cluster.BUCKET, "--coding", "6+3")
        support.wait_for_recoding(60)
    support.require_health()
    support.require_condition("reads survive the loss of a zone", lambda: support.get_zone_survival()["keeps_reads"], 30)

    result = support.run_cli("drain", "node", "storage-2")
    support.log_step(f"drain node storage-2 exited with {result.returncode}: {result.stderr.strip()}")
    if result.returncode == 0:
        support.require_condition("the drain has finished", lambda: "storage-2" not in list_node_names(), 90)
        support.kill_nodes(["storage-2"])
    cluster.check_health("after the drain", 30)
    support.log_step(support.get_zone_survival())

    support.kill_nodes(support.list_nodes("storage", "zone-1"))
    cluster.check_value("unreadable objects without zone-1", len(support.list_unreadable()), 0)


cluster.run_test(run_scenario)
