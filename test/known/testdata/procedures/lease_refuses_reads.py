"""A get must succeed with m fragments unreachable and one metadata server of three down (P1).

Five of 11 storage servers stop just before the put. CONTROL=1 leaves time to replace them as witnesses.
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
    for number in range(7, 12):
        kill_nodes([f"storage-{number}"])
        if os.environ.get("CONTROL") == "1":
            time.sleep(25 if number == 11 else 8)
    Path("content").write_bytes(cluster.generate_content("content", cluster.MIB))
    cluster.run_command(*cluster.CLI, "put", "content", "runs/object")
    kill_nodes(["storage-1", "storage-2", "metadata-3"])
    time.sleep(15)
    result = cluster.run_cli("get", "runs/object", "copy", "--request-timeout", "8s")
    cluster.check_value(f"exit code of get {result.stderr.strip()!r}", result.returncode, 0)


cluster.run_test(run_scenario)
