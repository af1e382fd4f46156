"""Has 64 callers of one Go client get objects of 8 to 32 MiB in a closed loop, on saturated links. Needs root, tc and Go.

Trigger: plain use with default settings and no fault. The objects take several reads each, and the storage servers' links
(100 Mbit/s each) are the bottleneck.
Result: after 13 to 38 s, gets of intact objects fail with ErrOverloaded.
It showed in 4 of 4 runs.
Cause: queueBound.updateBound (internal/admission/queue_bound.go) takes openCount, the steps that run or wait, for the program's
concurrency. Client.readPieces (internal/client/objectio/admission.go) opens a step only for a reader's first read, so a caller
in the middle of an object is not counted. Its later reads fill the links and shrink the window. Each caller that ends an object
then joins the queue, which so grows for more than 3 s, and Limiter.detectOverloadLocked takes that for an open loop.
With CONTROL=1 the objects have up to 512 KiB, which is one read, and saturate the same links.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import cluster

DIRECTORY = Path(__file__).resolve().parent
MAX_OBJECT_BYTES = 512 * cluster.KIB if os.environ.get("CONTROL") == "1" else 32 * cluster.MIB
STORAGE_COUNT = 6
CALLER_COUNT = 64
ROUND_COUNT = 4
ROUND_SECONDS = 40


def limit_storage_links():
    cluster.run_command(*"tc qdisc add dev lo root handle 1: htb".split())
    for index in range(1, STORAGE_COUNT + 1):
        cluster.run_command(*f"tc class add dev lo parent 1: classid 1:{index} htb rate 100mbit burst 128k quantum 65536".split())
        cluster.run_command(*f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {cluster.BASE_PORT + 3 + index} 0xffff flowid 1:{index}".split())


def run_scenario():
    cluster.run_command("ip", "link", "set", "lo", "up")
    program = os.path.abspath("fixed_callers")
    cluster.run_command("sh", str(DIRECTORY.parent / "build.sh"), str(DIRECTORY / "fixed_callers_program"), program)
    cluster.start_cluster([{}] * STORAGE_COUNT, read_lease="5m", stage_timeout="5m", repair_delay="10m")
    limit_storage_links()
    command = [program, "cluster/client.toml", str(CALLER_COUNT), str(MAX_OBJECT_BYTES), str(ROUND_SECONDS)]
    for _ in range(ROUND_COUNT):
        counts = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        print(f"caller_count={CALLER_COUNT} max_object_bytes={MAX_OBJECT_BYTES}: {counts}", flush=True)
        if not counts:
            raise RuntimeError(f"no get ended within ROUND_SECONDS={ROUND_SECONDS}")
        if "overloaded" in counts:
            break
    cluster.check_value("gets that failed with ErrOverloaded", counts.get("overloaded", 0), 0)


if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
cluster.run_test(run_scenario)
