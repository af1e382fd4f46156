"""The verdict is healthy while all requests to a third of the shards fail.

Trigger: replica_count = 1, and a firewall drops the connections that one metadata server opens to the storage servers.
Result: the server's generation lease expires, and gets of its shards fail with exit code 6 and an error that refers to
`cpstore status`. That command says healthy and names nothing, and `status --wait` succeeds.
Frequency: every run.
Cause: a heartbeat does not carry the state of the generation lease, so listOutages (internal/cluster/admin/verdict.go) accepts a shard
whose leader refuses every request.
"""

import time

import cluster
import witness_support as support

KEY_COUNT = 24


def run_scenario():
    support.add_nodes("metadata", 3)
    support.add_nodes("storage", 8)
    support.start_cluster(replica_count=1)
    if support.put_keys(KEY_COUNT) != {0: KEY_COUNT}:
        raise RuntimeError("the initial puts failed")
    control_leader = cluster.get_status()["control_leader"]
    name = next(name for name in support.list_nodes("metadata") if name != control_leader)

    if not support.IS_CONTROL:
        support.drop_connections([(name, storage_name) for storage_name in support.list_nodes("storage")])
    time.sleep(20)
    level = cluster.get_status()["verdict"]["level"]
    passes_check = cluster.wait_for_health(10)
    support.print_status()
    exit_codes = support.get_keys(KEY_COUNT)
    print(f"exit codes of gets: {exit_codes}")
    if exit_codes != {0: KEY_COUNT}:
        cluster.check_value("verdict while gets fail", level, "outage")
        cluster.check_value("status --wait succeeds while gets fail", passes_check, False)


support.run_test(run_scenario)
