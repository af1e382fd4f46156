"""A crash of the metadata servers loses the audit records of answered reads.

Trigger: SIGKILL during gets by 16 threads. CONTROL=1 sends SIGTERM.
Result: 4 to 7% of 1,000 answered gets have no record. It showed in every run.
Cause: internal/metadata/auditlog only queues a read's record before the reply.
"""

import signal
import time
from pathlib import Path

import cluster
import procedure_support as support
import scenario_support as scenario

OBJECT_COUNT = 2000
THREAD_COUNT = 16


def run_scenario():
    scenario.start_default_cluster()
    support.require_cli("bucket", "update", cluster.BUCKET, "--audit-reads")
    objects = cluster.put_objects("patients", OBJECT_COUNT, 100)
    time.sleep(1)
    answered_keys = []

    def read_keys(keys):
        for key in keys:
            if cluster.verify_object(key, 100) != "intact":
                return
            answered_keys.append(key)

    for index in range(THREAD_COUNT):
        cluster.threading.Thread(target=read_keys, args=(list(objects)[index::THREAD_COUNT],), daemon=True).start()
    cluster.wait_until(lambda: len(answered_keys) > OBJECT_COUNT // 2, 60, 0.001)
    keys = list(answered_keys)
    names = support.list_nodes("metadata")
    scenario.signal_nodes(names, signal.SIGTERM if support.IS_CONTROL else signal.SIGKILL)
    for name in names:
        cluster.processes[name].wait(40)
    support.start_nodes(names)
    support.require_health()
    time.sleep(2)
    lines = [line for path in Path("data").glob("metadata-*/audit/reads-*.jsonl") for line in path.read_text().splitlines()]
    text = "\n".join(lines)
    cluster.check_value("answered gets with a record", sum(f'"{key}"' in text for key in keys), len(keys))


cluster.run_test(run_scenario)
