"""'status' says that puts survive the loss of a zone, although the limit on new disks then refuses all of them.

Trigger: 4+2 on three zones of three storage servers. The operator replaces the three servers of zone-2 one at a time,
keeping their names, with a check after each. Zone-1 fails within repair_delay of the first replacement.
Result: 'status' is healthy and says "the loss of a zone: yes". Without zone-1, every put is refused, since a stripe may have
only m fragments on disks that have displaced others. It shows in every run.
Cause: summarizeSurvival and assessDomains (internal/cluster/admin/survival.go) count every server with a writable disk,
and omit the limit of placement.CheckReturned, which countMissingFailureDomains (health.go) applies to the present state.
CONTROL=1 replaces two servers.
"""

import time

import cluster
import procedure_support as support

OBJECT_SIZE = 256 * cluster.KIB


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=9, zone_count=3)
    support.start_cluster(repair_delay="10m", read_lease="2s", stage_timeout="5s")
    objects = cluster.put_objects("before", 20, OBJECT_SIZE)
    for name in support.list_nodes("storage", "zone-2")[: 2 if support.IS_CONTROL else 3]:
        support.log_step(f"replacing {name}, keeping its name")
        support.empty_nodes([name])
        support.start_nodes([name])
        time.sleep(2)
        support.require_health()
    survival = support.get_zone_survival()
    support.log_step(f"{cluster.get_status()['verdict']} {survival}")

    support.kill_nodes(support.list_nodes(zone="zone-1"))
    cluster.check_objects("without zone-1", objects)
    if survival["keeps_writes"]:
        stored_objects = cluster.put_objects("during", 8, OBJECT_SIZE, allow_refusal=True)
        cluster.check_value("acknowledged puts without zone-1", len(stored_objects), 8)
        support.log_step(cluster.get_status()["verdict"])


cluster.run_test(run_scenario)
