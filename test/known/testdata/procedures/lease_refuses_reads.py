"""A get must succeed with m fragments unreachable and one metadata server of three down (P1).

Five of 11 storage servers were lost before the put, and never drained. CONTROL=1 leaves the metadata server running.
"""

import os
import signal
import time
from pathlib import Path

import cluster


def kill_nodes(names):
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)


def run_scenario():
    cluster.start_cluster([{}] * 11, shard_count=2)
    kill_nodes(f"storage-{number}" for number in range(7, 12))
    Path("content").write_bytes(cluster.generate_content("content", cluster.MIB))
    cluster.run_command(*cluster.CLI, "put", "content", "runs/object")
    kill_nodes(["storage-1", "storage-2"] + ([] if os.environ.get("CONTROL") == "1" else ["metadata-3"]))
    time.sleep(15)
    result = cluster.run_cli("get", "runs/object", "copy", "--request-timeout", "8s")
    cluster.check_value(f"exit code of get {result.stderr.strip()!r}", result.returncode, 0)


cluster.run_test(run_scenario)
