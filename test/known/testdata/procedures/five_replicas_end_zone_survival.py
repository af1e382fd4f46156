"""'settings --replica-count 5' is accepted although one zone then has the majority of every group.

Trigger: three zones have one metadata server each. The operator adds two to zone-1, and raises the replica count to 5.
Result: the command and 'status --wait' exit with 0, and the verdict is healthy. Only the line 'survives' changes from yes
to no. The loss of zone-1 then stops every shard and the control group. If its disks are lost, only 'recover' helps, with
a loss of acknowledged writes. It shows in every run.
Cause: checkRedundancyChange (internal/metadata/control/redundancy_check.go) checks the zones only if changesStripes, and
checkReplicaCount counts only machines. checkReplicaZonesAfterDrain (zones.go) has the missing computation.
CONTROL=1 adds one server to zone-1 and one to zone-2.
"""

import cluster
import procedure_support as support


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=9, zone_count=3)
    support.add_node("metadata-4", zone="zone-1")
    support.add_node("metadata-5", zone="zone-2" if support.IS_CONTROL else "zone-1")
    support.start_cluster(repair_delay="10m")
    objects = cluster.put_objects("object", 20, 256 * cluster.KIB)
    support.require_condition("puts survive the loss of a zone", lambda: support.get_zone_survival()["keeps_writes"], 30)

    result = support.run_cli("settings", "--replica-count", "5")
    support.log_step(f"settings --replica-count 5 exited with {result.returncode}: {result.stderr.strip()}")
    support.require_health()
    support.log_step(f"{cluster.get_status()['verdict']} {support.get_zone_survival()}")

    support.kill_nodes(support.list_nodes(zone="zone-1"))
    cluster.check_objects("without zone-1", objects)


cluster.run_test(run_scenario)
