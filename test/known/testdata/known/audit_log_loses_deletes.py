"""All metadata servers are killed together, just after their databases have flushed, while a client deletes objects.

Expected (README, "Deletes are audited"; ACC-7): each acknowledged delete is in the audit log of at least one server.
Each round uses a new cluster. $REPLICA_COUNT is 3 by default. CONTROL=1 kills the servers one second later, without further deletes.
"""

import glob
import itertools
import json
import os
import shutil
import signal
import threading
import time

import cluster
import known_support as support

DURATION_SECONDS = 200
key_numbers = itertools.count()
deleted_keys: set[str] = set()


def put_and_delete(stop_event):
    while not stop_event.is_set():
        key = f"key-{next(key_numbers)}"
        for method, body in (("PUT", b"content"), ("DELETE", b"")):
            target, headers = support.sign_request(method, key)
            status = support.send_http_request(cluster.BASE_PORT, method, target, headers, body, timeout_seconds=2).status
            if status not in (200, 204):
                break
        else:
            deleted_keys.add(key)


def get_manifest_size(name):
    return os.path.getsize(max(glob.glob(f"data/{name}/cpstore/store/raft/state/MANIFEST-*")))


def read_audited_keys():
    keys = set()
    for path in glob.glob("data/*/cpstore/audit/deletes-*.jsonl"):
        with open(path) as log_file:
            keys |= {json.loads(line)["key"] for line in log_file if line.endswith("\n")}
    return keys


def crash_after_flush(names):
    stop_event = threading.Event()
    threads = [threading.Thread(target=put_and_delete, args=(stop_event,), daemon=True) for _ in range(8)]
    # A burst fills a Raft log segment on all servers at once. Each flushes its database 20 s later.
    start_time = time.monotonic()
    if not cluster.load_bucket("load", 1500, 4000):
        raise RuntimeError("cpstore bench failed")
    time.sleep(max(0, start_time + 18 - time.monotonic()))
    sizes = {name: get_manifest_size(name) for name in names}
    for thread in threads:
        thread.start()
    flush_times = {}

    def have_all_flushed():
        for name in names:
            if get_manifest_size(name) != sizes[name]:
                flush_times.setdefault(name, time.monotonic())
        return len(flush_times) == len(names)

    cluster.wait_until(have_all_flushed, 10, 0.002)
    stop_event.set()
    if support.IS_CONTROL:
        time.sleep(1)
    for name in names:
        cluster.processes[name].kill()
    print("milliseconds between each flush and the kill:", [round(1000 * (time.monotonic() - at)) for at in flush_times.values()], flush=True)
    for thread in threads:
        thread.join()
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)
        support.start_node(name)
    if not cluster.wait_for_health(60):
        raise RuntimeError("the cluster did not return")
    time.sleep(1)


def run_scenario():
    deadline = time.monotonic() + DURATION_SECONDS
    missing_keys = set()
    while not missing_keys and (time.monotonic() < deadline):
        for name in cluster.processes:
            cluster.stop_process(name, signal.SIGKILL)
        for directory in ("data", "cluster"):
            shutil.rmtree(directory, ignore_errors=True)
        deleted_keys.clear()
        support.start_cluster(metadata_count=int(os.environ.get("REPLICA_COUNT", 3)))
        crash_after_flush(support.list_nodes("metadata"))
        missing_keys = deleted_keys - read_audited_keys()
    time.sleep(5)
    missing_keys -= read_audited_keys()
    cluster.check_value(f"acknowledged deletes, of {len(deleted_keys)}, that are in no audit log", len(missing_keys), 0)
    print("statuses of their gets:", {support.send_request("GET", key).status for key in missing_keys})


cluster.run_test(run_scenario)
