"""After a restore onto new metadata addresses, a running gateway fails every request until it is restarted.

Trigger: all replacements have new addresses. The inventory is applied, and the gateway gets SIGHUP. CONTROL=1 keeps the
  addresses.
Result: the storage servers and the command line work, but S3 requests get 503, and `status` shows the gateway as down. A restart
  fixes it. It showed in every run.
Cause: listWatchAddresses (internal/cluster/routing/watch.go) asks only the metadata servers of the old map and of the
  configuration at the start. `recover` sends its map to no gateway.
"""

import signal

import cluster
import procedure_support as support
import scenario_support as scenario


def run_scenario():
    scenario.start_default_cluster()
    cluster.put_object("saved", 100_000)
    support.require_cli("backup", "backup")
    names = support.list_nodes("metadata")
    support.empty_nodes(names)
    if not support.IS_CONTROL:
        for index, name in enumerate(names):
            support.nodes[name]["address"] = f"127.0.0.1:{cluster.BASE_PORT + 30 + index}"
    # The manual's "apply" and "reload".
    support.apply_inventory()
    scenario.signal_nodes(support.list_nodes("storage") + support.list_nodes("gateway"), signal.SIGHUP)
    support.start_nodes(names)
    cluster.time.sleep(3)
    support.require_recover("--backup", "backup")
    support.require_search_end()
    support.require_cli("get", f"{cluster.BUCKET}/saved", "output")
    support.require_cli("confirm-recovery")
    status = support.run_cli("status", "--wait", "15s")
    support.log_step(f"status exits with {status.returncode}: {status.stderr.strip()} {status.stdout[:200]} {scenario.get_status_line('gateway')}")

    def is_intact():
        return cluster.verify_object("saved", 100_000) == "intact"
    was_served = cluster.wait_until(is_intact, 45)
    cluster.check_value("the running gateway serves a get within 45 s", was_served, True)
    if not was_served:
        support.log_step(f"has_exited={cluster.has_exited('gateway-1')} {open('gateway-1.log').read()[-500:]}")
        support.kill_nodes(["gateway-1"])
        support.start_nodes(["gateway-1"])
        support.log_step(f"after a restart, it serves: {cluster.wait_until(is_intact, 20)}")


cluster.run_test(run_scenario)
