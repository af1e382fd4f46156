"""Lowers max_fragments_per_rack while a bucket has a coding that is too wide for the new limit.

Trigger: a bucket is re-coded to 8+2, and then gets the coding 4+2 with a delay, so that the 8+2 stripes stay.
Result: a limit of 2 in each of four racks is accepted, and status stays DEGRADED.
Cause: changeRecodePolicy (internal/metadata/control/recode.go) does not widen the bounds that checkStripeWidths reads.
CONTROL=1 keeps the bucket's 8+2.
"""

import time

import cluster
import witness_support as support


def run_scenario() -> None:
    support.add_nodes("metadata", 3)
    for index in range(12):
        support.add_node(f"storage-{index + 1}", rack=f"rack-{index % 4}")
    support.start_cluster(shard_count=2, read_lease="5s", stage_timeout="10s", max_fragments_per_rack=3)
    cluster.run_command(*cluster.CLI, "bucket", "update", "runs", "--coding", "8+2", "--recode-after", "0")
    support.put_keys(8, 8 * cluster.MIB)
    time.sleep(30)
    if not support.IS_CONTROL:
        cluster.run_command(*cluster.CLI, "bucket", "update", "runs", "--coding", "4+2", "--recode-after", "720h")
    result = cluster.run_cli("settings", "--max-fragments-per-rack", "2")
    print(result.returncode, result.stderr)
    if result.returncode == 0:
        cluster.check_health("after the change", 40)
        support.print_status()
        result = cluster.run_cli("maintenance", "start", "rack", "rack-0")
        print("maintenance", result.returncode, result.stderr)


support.run_test(run_scenario)
