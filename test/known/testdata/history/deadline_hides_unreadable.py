"""A get with a deadline of up to Config.Timeout never reports ErrUnreadable (CORE-3). Needs Go.

Five of six storage servers are killed, and the get has a deadline of 20 s. With CONTROL=1 the deadline is 60 s.
"""

import signal
import subprocess

import cluster
import history_support


def run_scenario():
    program = history_support.build_program("deadline_get_program")
    cluster.start_cluster([{}] * 6)
    key, = cluster.put_objects("object", 1, cluster.MIB)
    for index in range(1, 6):
        cluster.stop_process(f"storage-{index}", signal.SIGKILL)
    command = [program, "cluster/client.toml", key, "60s" if history_support.IS_CONTROL else "20s"]
    is_unreadable, error = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.split(" ", 1)
    print(error[:200].strip())
    cluster.check_value("errors.Is(err, ErrUnreadable)", is_unreadable, "true")


cluster.run_test(run_scenario)
