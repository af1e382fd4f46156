"""Status reports an outage of shards that serve every request.

Trigger: the link between the control leader and one other metadata server fails. Their messages then pass through a tunnel.
Result: for as long as the link is down, status says "Reads and writes fail in 4 of 12 shards, which have no leader", while all
puts and gets succeed.
Frequency: every run.
Cause: pollCluster and pollServers (internal/metadata/control/status.go) poll a metadata server only directly. If that fails, they
replace its recent heartbeat, which came through the tunnel, with nil.
"""

import time

import cluster
import witness_support as support

KEY_COUNT = 36


def run_scenario():
    support.add_nodes("metadata", 3)
    support.add_nodes("storage", 8)
    support.start_cluster()
    control_leader = cluster.get_status()["control_leader"]
    name = next(name for name in support.list_nodes("metadata") if name != control_leader)

    if not support.IS_CONTROL:
        support.drop_connections([(control_leader, name), (name, control_leader)])
    time.sleep(20)
    outages_before = cluster.get_status()["verdict"].get("outages", [])
    exit_codes = support.put_keys(KEY_COUNT, timeout_seconds=5), support.get_keys(KEY_COUNT, timeout_seconds=5)
    cluster.check_value("exit codes of puts and gets", exit_codes, ({0: KEY_COUNT}, {0: KEY_COUNT}))
    support.print_status()
    cluster.check_value("outages before those requests", outages_before, [])
    cluster.check_value("outages after them", cluster.get_status()["verdict"].get("outages", []), [])


support.run_test(run_scenario)
