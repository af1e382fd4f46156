"""A publisher that stalls past its claim makes itself and the next publisher fail.

Trigger: one publisher is paused for 20 s, while a second one with other files waits for the prefix. CONTROL=1 pauses it for 3 s.
Result: both exit with 4, and the prefix holds files of both and no manifest. It showed in every run.
Cause: the second publisher takes the expired claim (internal/client/runs/publish_claim.go), and uploads files before it has
  compared the keys that exist.
"""

import signal
import time

import cluster
import procedure_support as support
import scenario_support as scenario

RUN_PATH = f"{cluster.BUCKET}/42"


def count_keys():
    return len(cluster.get_xml_values(cluster.send_request("GET", query={"list-type": 2, "prefix": "42/"}), "Contents"))


def run_scenario():
    scenario.start_default_cluster()
    # A publisher starts with its largest file, so these two start at opposite ends.
    support.write_run("first", [300_000 - index for index in range(100)])
    support.write_run("second", [300_000 + index for index in range(100)])
    first = scenario.start_cli("first", "publish", "first", RUN_PATH, "--concurrency", "1")
    cluster.wait_until(lambda: count_keys() >= 3, 60, 0.005)
    scenario.pause_process(first)
    if "42/manifest.json" in cluster.list_keys():
        raise RuntimeError("the first publisher has committed before SIGSTOP")
    scenario.start_cli("second", "publish", "second", RUN_PATH, "--concurrency", "1")
    time.sleep(3 if support.IS_CONTROL else 20)
    first.send_signal(signal.SIGCONT)
    exit_codes = [scenario.wait_for_exit(name, 90) for name in ("first", "second")]
    cluster.check_condition("exit codes of the two publishers", 0 in exit_codes, "one success", exit_codes)


cluster.run_test(run_scenario)
