"""The space of a packed file that never committed does not return while a repair runs.

Trigger: one storage server is lost, and its repair takes about two minutes. The instrument deletes a file that `publish --until`
  has staged. CONTROL=1 loses no server.
Result: no rewrite in 12 times stage_timeout. It follows the end of the repair, and with CONTROL=1 it takes 2 s. It showed in
  every run.
Cause: compactPacks (internal/metadata/repair/rewrite_schedule.go) waits for a rebuild slot with priorityMove, which every repair
  precedes.
"""

import os
import time

import cluster
import procedure_support as support
import scenario_support as scenario

STAGE_TIMEOUT_SECONDS = 5
# The promised 15 minutes are 3 times the default stage_timeout. The rest allows for timers that do not scale with it.
TIMEOUT_SECONDS = 12 * STAGE_TIMEOUT_SECONDS
HTTP_PORT = cluster.BASE_PORT + 40


def sum_metric(name):
    total = 0.0
    for index in range(3):
        connection = cluster.http.client.HTTPConnection(f"127.0.0.1:{HTTP_PORT + index}", timeout=10)
        connection.request("GET", "/metrics")
        total += sum(float(line.split()[-1]) for line in connection.getresponse().read().decode().splitlines() if line.startswith(name))
    return total


def run_scenario():
    support.add_nodes(3, 8)
    for index, name in enumerate(support.list_nodes("metadata")):
        support.nodes[name]["http_address"] = f"127.0.0.1:{HTTP_PORT + index}"
    support.start_cluster(shard_count=1, read_lease="5s", stage_timeout=f"{STAGE_TIMEOUT_SECONDS}s", repair_delay="5s", repair_rate="1 MiB")
    # A fragment counts as 128 KiB, so the repair of one server takes about two minutes.
    if not cluster.load_bucket("old", 18000, 20_000):
        raise RuntimeError("the load has failed")
    if not support.IS_CONTROL:
        support.kill_nodes(["storage-8"])
        time.sleep(15)

    # The instrument deletes a staged file before its marker, so that file never commits.
    paths = list(support.write_run("source", [200_000] * 8))
    scenario.start_cli("publisher", "publish", "source", f"{cluster.BUCKET}/42", "--until", "/CopyComplete.txt")
    support.require_condition("the files are staged", lambda: " 8 files" in support.require_cli("uploads", "list"), 30)
    os.remove(f"source/{paths[0]}")
    scenario.write_file("source/CopyComplete.txt", b"")
    if scenario.wait_for_exit("publisher", 30) != 0:
        raise RuntimeError("the publisher has failed")
    start_time = time.monotonic()
    def is_rewritten():
        return sum_metric("cpstore_metadata_repair_rewritten_packs_total") > 0
    was_rewritten = cluster.wait_until(is_rewritten, TIMEOUT_SECONDS)
    support.log_step(f"after {time.monotonic() - start_time:.0f} s: {scenario.get_status_line('stripes:')}; {scenario.get_status_line('repair:')}")
    cluster.check_value(f"the pack is rewritten within {TIMEOUT_SECONDS} s", was_rewritten, True)
    if not was_rewritten:
        support.require_cli("settings", "--repair-rate", "64MiB")
        support.require_condition("the pack is rewritten after the repair", is_rewritten, 90)


cluster.run_test(run_scenario)
