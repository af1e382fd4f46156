"""A removal by a client before v0.4.0 must not leave a manifest without its files. Needs $OLD_BINARY.

The removal is paused after its listing, and the run is published again. With CONTROL=1 this release removes.
"""

import os
import signal
import subprocess
from pathlib import Path

import cluster

FILE_COUNT = 900


def run_scenario():
    cluster.start_cluster([{}] * 6, replica_count=1)
    os.mkdir("run")
    for index in range(FILE_COUNT):
        Path(f"run/{index:04}").write_text(str(index))
    cluster.run_command(*cluster.CLI, "publish", "run", "runs/run")
    binary = cluster.BINARY if os.environ.get("CONTROL") == "1" else os.environ["OLD_BINARY"]
    removal = subprocess.Popen([binary, *cluster.CLI[1:], "rm", "--recursive", "runs/run"])
    cluster.processes["removal"] = removal
    if not cluster.wait_until(lambda: cluster.send_request("HEAD", "run/0000").status == 404, 60, 0):
        raise RuntimeError("the removal has deleted no file")
    removal.send_signal(signal.SIGSTOP)
    cluster.run_command(*cluster.CLI, "publish", "run", "runs/run")
    removal.send_signal(signal.SIGCONT)
    removal.wait(120)
    keys = cluster.list_keys()
    missing_count = FILE_COUNT + 1 - len(keys) if "run/manifest.json" in keys else 0
    cluster.check_value("files that the current manifest lacks", missing_count, 0)


cluster.run_test(run_scenario)
