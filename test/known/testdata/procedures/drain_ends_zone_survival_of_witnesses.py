"""A drain without --force is accepted although the witnesses then lose their quorum with one zone.

Trigger: 2+1 on three zones of two storage servers, which survives the loss of a zone. The operator drains one server.
Result: the drain and 'status --wait' exit with 0. The five witnesses that remain have a quorum of four, so the loss of
zone-2 fails every call after 5 s, although each stripe has one fragment there. It shows in every run.
Cause: drainDisks (internal/metadata/control/drain.go) checks the zones only for stripes, and drainNode for replicas.
Nothing runs placement.ChooseWitnesses on the servers that would remain.
CONTROL=1 has a third server in zone-1.
"""

import time

import cluster
import procedure_support as support

GENERATION_LEASE_SECONDS = 5


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=7 if support.IS_CONTROL else 6, zone_count=3)
    support.start_cluster(data_fragments=2, parity_fragments=1, read_lease="2s", repair_delay="10m")
    objects = cluster.put_objects("object", 20, 256 * cluster.KIB)
    support.require_condition("reads survive the loss of a zone", lambda: support.get_zone_survival()["keeps_reads"], 30)

    result = support.run_cli("drain", "node", "storage-1")
    support.log_step(f"drain node storage-1 exited with {result.returncode}: {result.stderr.strip()}")
    support.require_health()
    support.log_step(f"{cluster.get_status()['verdict']} {support.get_zone_survival()}")

    support.kill_nodes(support.list_nodes(zone="zone-2"))
    time.sleep(GENERATION_LEASE_SECONDS + 1)
    cluster.check_objects("without zone-2", objects)


cluster.run_test(run_scenario)
