"""Status and maintenance count a metadata server that cannot vote, because it reaches no witness.

Trigger: a firewall drops the connections that metadata-1 opens to the storage servers, and metadata-1 pauses for 1.5 s.
Its store then stays unverified. The control run has the pause without the firewall.
Result: the verdict is healthy, `status --wait` succeeds, status says that reads outlast the loss of 1 metadata machine, and
`maintenance start node metadata-2` is accepted. Once metadata-2 stops, all gets and puts fail with exit code 6, and the verdict
is only degraded.
Frequency: every run.
Cause: a heartbeat carries neither Host.IsVerified nor the state of the generation lease, and listHealthyReplicas
(internal/metadata/multiraft/leader.go) includes unverified voters. hasMajorityOn (internal/metadata/control/maintenance_check.go) and
summarizeSurvival (internal/cluster/admin/survival.go) rely on that list.
"""

import signal
import time

import cluster
import witness_support as support

KEY_COUNT = 24


def run_scenario():
    support.add_nodes("metadata", 3)
    support.add_nodes("storage", 8)
    support.start_cluster()
    if support.put_keys(KEY_COUNT) != {0: KEY_COUNT}:
        raise RuntimeError("the initial puts failed")

    if not support.IS_CONTROL:
        support.drop_connections([("metadata-1", name) for name in support.list_nodes("storage")])
    time.sleep(10)
    # A pause of over 1 s, like a restart, makes the store unverified until the witnesses answer.
    cluster.processes["metadata-1"].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    cluster.processes["metadata-1"].send_signal(signal.SIGCONT)
    time.sleep(20)
    support.print_status()
    print("status --wait succeeds:", cluster.wait_for_health(10))
    is_survival_claimed = cluster.get_status()["survival"]["metadata_machine_count"] > 0
    maintenance = cluster.run_cli("maintenance", "start", "node", "metadata-2")
    print(f"maintenance start exited with {maintenance.returncode}: {maintenance.stderr.strip()}")
    if not is_survival_claimed and maintenance.returncode != 0:
        return

    cluster.stop_process("metadata-2")
    time.sleep(10)
    cluster.check_value("exit codes of gets without metadata-2", support.get_keys(KEY_COUNT), {0: KEY_COUNT})
    cluster.check_value("exit codes of puts without metadata-2", support.put_keys(KEY_COUNT), {0: KEY_COUNT})
    support.print_status()


support.run_test(run_scenario)
