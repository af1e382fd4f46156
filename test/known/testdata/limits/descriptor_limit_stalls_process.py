"""After a spike of 5 s, a process past its descriptor limit fails its ordinary load. Needs root, Go and CPSTORE_SOURCE.

Trigger: 3,000 clients in one process need 33,000 connections, and may have 8,192 descriptors. They send 200 puts per second,
then 2,000 for 5 s, and then 200 again.
Cause: socketCache.takeIdleConnection (internal/rpc/descriptors.go) visits every connection twice under one global mutex when
none is idle, and each dial calls it up to 20 times. Connections wait for that mutex in addConnection before their handshake,
time out as "silent", and are dialed again.
CONTROL=1: the same load from 1,200 clients, whose connections fit in 20,000 descriptors. Give the script four cores with taskset.
"""

import json
import os
import subprocess
from pathlib import Path

import cluster
import limit_support

DIRECTORY = Path(__file__).resolve().parent
CLIENT_COUNT = limit_support.get_parameter("CLIENT_COUNT", 1200 if limit_support.IS_CONTROL else 3000)
DESCRIPTOR_LIMIT = limit_support.get_parameter("DESCRIPTOR_LIMIT", 20000 if limit_support.IS_CONTROL else 8192)
PHASES = ["200:15", "2000:5", "200:15", "200:15", "200:15"]


def run_scenario() -> None:
    program = os.path.abspath("descriptor_load")
    build_script = Path(cluster.__file__).parent.parent / "build.sh"
    cluster.run_command("sh", str(build_script), str(DIRECTORY / "descriptor_program"), program)
    limit_support.start_cluster(shard_count=12, read_lease="5s")
    command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", program, str(CLIENT_COUNT), *PHASES]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=200, check=True).stdout
    print(output)
    failure_counts = {result["phase"]: result["failure_count"] for result in map(json.loads, output.splitlines())}
    if failure_counts[0]:
        raise RuntimeError(f"{failure_counts[0]} puts failed before the spike")
    cluster.check_value("failed puts from 30 s after the spike", failure_counts[len(PHASES) - 1], 0)


cluster.run_test(run_scenario, needs_mounts=True)
