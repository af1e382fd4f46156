"""While one metadata server restarts every two minutes or so, the dead space of its shards' packs never returns.

Trigger: nine of ten files of a run are deleted, and one of three metadata servers crashes and restarts about three
times in each read lease. The control group gives it the same shards again each time. The quorum is never lost.

Result: after six read leases, the packs of that server's shards are not rewritten. It shows in every run.
CONTROL=1 restarts no server.

Cause: runRewrites in internal/metadata/repair/rewrite_schedule.go sleeps for 40 to 60% of a read lease before the first
pass of each term, although the deaths have their times in the shard.
"""

import signal
import time

import cluster
import pack_support
from pack_support import log

READ_LEASE_SECONDS = 20
RESTART_INTERVAL_SECONDS = 7


def run_scenario():
    pack_support.start_cluster([{} for _ in range(7)], read_lease=f"{READ_LEASE_SECONDS}s", repair_delay="60s")
    names = pack_support.write_run("run", 2400, 30_000)
    pack_support.run_checked("publish", "run", f"{cluster.BUCKET}/run")
    initial_bytes = pack_support.measure_segment_bytes()
    deleted_keys = [f"run/{name}" for index, name in enumerate(names) if index % 10]
    if cluster.delete_objects(deleted_keys) != len(deleted_keys):
        raise RuntimeError("a delete failed")
    deadline = time.monotonic() + 6 * READ_LEASE_SECONDS
    while time.monotonic() < deadline:
        if not pack_support.IS_CONTROL:
            cluster.restart_node("metadata-1", signal.SIGKILL)
        time.sleep(RESTART_INTERVAL_SECONDS)
    stored_bytes = pack_support.measure_segment_bytes()
    log(f"{stored_bytes >> 20} of {initial_bytes >> 20} MiB are still stored")
    percentage = round(100 * stored_bytes / initial_bytes)
    cluster.check_condition("percentage of the space that is still used", percentage <= 18, "<= 18", percentage)


cluster.run_test(run_scenario)
