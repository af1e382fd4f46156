"""500 callers of one Go client replace an object of 1 MB in a read-modify-write loop. Needs Go, and history/ on PYTHONPATH.

Expected (GO-11, and as in contended_small_object_stalls): they take turns, and make at least a tenth of one writer's swaps.
With CONTROL=1 there are 50 callers.
"""

import json
import subprocess

import cluster
import history_support


def run_writers(program, writer_count):
    command = [program, "cluster/client.toml", str(writer_count), "1000000", "10"]
    counts = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    print(f"writer_count={writer_count}: {counts}")
    return counts.get("swaps", 0)


def run_scenario():
    program = history_support.build_program("swap_program")
    cluster.start_cluster([{}] * 6, read_lease="1s", stage_timeout="6s")
    minimum_count = run_writers(program, 1) // 10
    swap_count = run_writers(program, 50 if history_support.IS_CONTROL else 500)
    cluster.check_condition("swaps in 10 s", swap_count >= minimum_count, f">= {minimum_count}", swap_count)


cluster.run_test(run_scenario)
