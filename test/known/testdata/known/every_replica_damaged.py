"""Each replica of a shard has one flipped bit, in the row of another object. Exited servers are restarted.

Expected: all objects stay readable, since each row is intact in two replicas. CONTROL=1 damages only two replicas.
"""

import os
import time
from pathlib import Path

import cluster
import known_support as support

CONTENTS = {f"key-{index:03}": os.urandom(1000) for index in range(120)}


def flip_bit(node_name, content):
    paths = [path for path in Path(f"data/{node_name}").rglob("*.sst") if content in path.read_bytes()]
    if not paths:
        raise RuntimeError(f"no table of {node_name} holds the object")
    for path in paths:
        table = bytearray(path.read_bytes())
        table[table.index(content)] ^= 1
        path.write_bytes(table)


def count_stored_objects(node_name):
    tables = b"".join(path.read_bytes() for path in Path(f"data/{node_name}").rglob("*.sst"))
    return sum(content in tables for content in CONTENTS.values())


def is_readable(key):
    target, headers = support.sign_request("GET", key)
    return support.send_http_request(support.ports["gateway-1"], "GET", target, headers, timeout_seconds=20).body == CONTENTS[key]


def run_scenario():
    support.start_cluster(shard_count=1)
    for key, content in CONTENTS.items():
        support.require_status(support.send_request("PUT", key, body=content), 200)
    time.sleep(2)
    names = support.list_nodes("metadata")
    for name in names:
        cluster.stop_process(name)
    for name, key in zip(names[: 2 if support.IS_CONTROL else 3], ["key-020", "key-060", "key-100"], strict=False):
        flip_bit(name, CONTENTS[key])
    # The state comparison reads every row.
    for _ in range(30):
        for name in names:
            if cluster.has_exited(name):
                support.start_node(name)
        time.sleep(2)
    print("objects in each server's tables:", [count_stored_objects(name) for name in names])
    cluster.check_value("readable objects", sum(cluster.map_concurrently(is_readable, list(CONTENTS), 120)), len(CONTENTS))


cluster.run_test(run_scenario)
