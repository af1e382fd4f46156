"""On disks that are 70% full, the rebuild of a lost zone fills the other zones, and stops all puts.

Trigger: one of three zones is down for longer than repair_delay. CONTROL=1 starts its maintenance, which prevents the rebuild.
Result: puts succeed until the rebuild has taken all free space, and then fail until the zone returns. A quarter of the stripes
  stay degraded. It showed in every run. It needs root, and 2.3 GB of memory.
Cause: rebuilds (internal/metadata/repair/rebuild.go) leave no space for puts, and the answer of
  internal/cluster/admin/survival.go ignores the space that they will take.
"""

import time

import cluster
import procedure_support as support
import scenario_support as scenario
from cluster import MIB

DISK_MIB = 256
# At 4+2, this fills 70% of the 9 disks.
OBJECT_COUNT = 134


def try_put(key):
    result = support.run_cli("put", "input", f"{cluster.BUCKET}/{key}", "--request-timeout", "10s")
    return result.stderr.strip()[:200] if result.returncode else "success"


def run_scenario():
    support.add_nodes(3, 9, zone_count=3)
    for name in support.list_nodes("storage"):
        support.nodes[name]["disks"] = [cluster.mount_tmpfs(f"disk-{name}", DISK_MIB)]
    support.start_cluster(read_lease="2s", stage_timeout="5s", repair_delay="10s")
    scenario.write_file("input", cluster.generate_content("input", 8 * MIB))
    for index in range(OBJECT_COUNT):
        support.require_cli("put", "input", f"{cluster.BUCKET}/old/{index}")
    support.require_condition("status says 'zone: yes'", lambda: "zone: yes" in scenario.get_status_line("the loss of a zone"), 60)
    support.log_step(f"{scenario.get_status_line('capacity:')}; {scenario.get_status_line('the loss of a zone')}")

    if support.IS_CONTROL:
        support.require_cli("maintenance", "start", "zone", "zone-3")
    support.kill_nodes(support.list_nodes(zone="zone-3"))
    time.sleep(3)
    cluster.check_value("put before repair_delay", try_put("early"), "success")
    time.sleep(50)
    support.log_step(f"{scenario.get_status_line('capacity:')}; {scenario.get_status_line('stripes:')}")
    cluster.check_value("puts after repair_delay", {try_put(f"late-{index}") for index in range(3)}, {"success"})
    if cluster.failures:
        support.start_nodes(support.list_nodes(zone="zone-3"))
        start_time = time.monotonic()
        is_accepted = cluster.wait_until(lambda: try_put("returned") == "success", 45)
        support.log_step(f"{time.monotonic() - start_time:.0f} s after the zone's return, a put succeeds: {is_accepted}")


cluster.run_test(run_scenario, needs_mounts=True)
