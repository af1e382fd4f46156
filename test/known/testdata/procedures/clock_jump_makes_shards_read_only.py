"""Clocks that are ahead together for longer than write_id_retention leave the shards read-only (documented).

write_id_retention is 20 s in place of 24 h, to save time. CONTROL=1 has the clocks wrong for only 10 s.
"""

import time
from pathlib import Path

import cluster
import operator_support as support
import recovery_cluster as harness


def run_scenario() -> None:
    support.enable_clock_offsets()
    harness.start_cluster(storage_count=6, shard_count=1, write_id_retention="20s", stage_timeout="5s")
    Path("content").write_bytes(b"content")
    time.sleep(5)
    support.set_clock_offset(harness.node_names, 365 * support.DAY_SECONDS)
    for index in range(2 if harness.IS_CONTROL else 14):
        time.sleep(5)
        harness.require_cli("put", "content", f"runs/{index}")
    support.set_clock_offset(harness.node_names, 0)
    time.sleep(10)
    result = cluster.run_cli("put", "content", "runs/after")
    cluster.check_value(f"exit code of a put with right clocks ({result.stderr.strip()})", result.returncode, 0)


cluster.run_test(run_scenario)
