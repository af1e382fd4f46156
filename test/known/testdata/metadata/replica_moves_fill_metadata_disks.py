"""The loss of one of four metadata servers fills the disks of the other three to the last byte, and stops the cluster.

Each server has a file system of 640 MiB that is about 80% full, and `status` is healthy. One server is killed. After
repair_delay the others receive its replicas. With TRIGGER=drain, the operator drains the running server instead.
Expected: puts may be refused, but deletes and reads continue (docs/operations.md, "Metadata disks are full").
With CONTROL=1 the file systems are large enough. cache_size only scales the scenario down. Requires root.
"""

import os
import signal
import time

import cluster
import metadata_support as support

TRIGGER = os.environ.get("TRIGGER", "kill")
SURVIVORS = ["metadata-1", "metadata-2", "metadata-3"]
PROBE_COUNT = 24


def count_successes(command, keys):
    arguments = [[command, f"runs/{key}", "--request-timeout", "8s"] for key in keys]
    results = support.run_cli_concurrently(arguments, PROBE_COUNT)
    errors = [result.stderr.strip() for result in results if result.returncode != 0]
    if errors:
        print(f"     first error of {command}: {errors[0][:300]}")
    return len(results) - len(errors)


def print_free_space(description):
    print(f"     free MiB {description}:", {name: support.get_free_mib(name) for name in SURVIVORS}, flush=True)


def run_scenario():
    for index in range(4):
        cluster.mount_tmpfs(f"data/metadata-{index + 1}", 1000 if support.IS_CONTROL else 640)
    settings = {"shard_count": 24, "inline_limit": "16 KiB", "repair_delay": "10s", "read_lease": "5s"}
    support.start_nodes(support.write_inventory(settings, metadata_count=4, cache_size="4 MiB"))
    stress_client = support.build_stress_client()
    for batch_index in range(43):
        arguments = ["--prefix", batch_index, "--count", 1000, "--size", 16 * cluster.KIB, "--concurrency", 16, "put"]
        # A compaction can make a disk count as full for a moment.
        if not cluster.wait_until(lambda: not support.run_stress_client(stress_client, *arguments)["errors"], 30, 3):  # noqa: B023
            print_free_space("after a refusal")
            raise RuntimeError(f"batch {batch_index} did not fit")
    keys = cluster.list_keys()
    time.sleep(15)
    if not cluster.wait_for_health(30):
        raise RuntimeError(f"the cluster is not healthy before the trigger: {cluster.run_cli('status').stdout}")
    print_free_space("before, with a healthy status")

    if TRIGGER == "drain":
        print("     drain exited with", cluster.run_cli("drain", "node", "metadata-4").returncode)
    else:
        cluster.stop_process("metadata-4", signal.SIGKILL)
    time.sleep(60)
    print_free_space("60 s after the trigger")
    cluster.check_value("successful deletes", count_successes("rm", keys[:PROBE_COUNT]), PROBE_COUNT)
    cluster.check_value("successful reads", count_successes("stat", keys[-PROBE_COUNT:]), PROBE_COUNT)
    print(cluster.run_cli("status", "--request-timeout", "5s").stdout[:1500])

    if TRIGGER == "kill":
        cluster.start_node("metadata-4")
    time.sleep(30)
    print_free_space("30 s later, with all four servers up")
    probe_keys = keys[PROBE_COUNT : 2 * PROBE_COUNT]
    cluster.check_value("successful deletes with all servers up", count_successes("rm", probe_keys), PROBE_COUNT)
    cluster.check_value("successful reads with all servers up", count_successes("stat", keys[-PROBE_COUNT:]), PROBE_COUNT)
    cluster.check_value("exited servers", [name for name in SURVIVORS if cluster.has_exited(name)], [])


cluster.run_test(run_scenario, needs_mounts=True)
