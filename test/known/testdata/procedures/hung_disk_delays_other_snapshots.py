"""Raises replica_count from 3 to 5, and freezes the file system of one new server during its first snapshots.

Expected: the other new server gets its snapshots about as fast as without that.
Cause: each leader has maxOutgoingSnapshots slots for all receivers (internal/metadata/multiraft/snapshot_send.go), and a
chunk holds one for snapshotChunkTimeout.
CONTROL=1 kills that server instead. Needs mkfs.ext4 and fsfreeze.
"""

import glob
import os
import re
import subprocess
import time
import urllib.request

import cluster
import witness_support as support

SHARD_COUNT = 128


def count_sent_snapshots() -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = [opener.open(f"http://127.0.0.1:{cluster.BASE_PORT + 30 + index}/metrics", timeout=10).read().decode() for index in (1, 2, 3)]
    return sum(int(count) for count in re.findall(r"^cpstore_\w*snapshots?_\w*sent\w* (\d+)|^cpstore_\w*sent_snapshots\w* (\d+)", "".join(pages), re.MULTILINE) for count in count if count)


def run_scenario() -> None:
    mount_point = os.path.abspath("data/metadata-4")
    cluster.mount_ext4(mount_point, 1024)
    for index in (1, 2, 3):
        support.add_node(f"metadata-{index}", cache_size="64 MiB", http_address=f"127.0.0.1:{cluster.BASE_PORT + 30 + index}")
    support.add_nodes("storage", 8)
    support.start_cluster(shard_count=SHARD_COUNT)
    # A paused balancer moves no replica to the new servers before the change.
    for name in ("metadata-4", "metadata-5"):
        support.add_node(name, cache_size="64 MiB")
    cluster.run_command(*cluster.CLI, "maintenance", "start", "node", "storage-1")
    support.apply_inventory()
    for name in ("metadata-4", "metadata-5"):
        support.start_node(name)
    time.sleep(8)
    initial_count = count_sent_snapshots()
    cluster.run_command(*cluster.CLI, "settings", "--replica-count", "5")
    if not cluster.wait_until(lambda: glob.glob(f"{mount_point}/**/*snapshot*/*.sst", recursive=True), 60, 0.001):
        raise RuntimeError("metadata-4 received no snapshot")
    if support.IS_CONTROL:
        support.kill_nodes(["metadata-4"])
    else:
        cluster.cleanup_actions.append(lambda: subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=False))
        cluster.run_command("fsfreeze", "--freeze", mount_point)
    start_time = time.monotonic()
    counts: dict[int, int] = {}
    while time.monotonic() < start_time + 150 and max(counts.values(), default=0) < SHARD_COUNT + 1:
        time.sleep(5)
        counts[round(time.monotonic() - start_time)] = count_sent_snapshots() - initial_count
    print("initial count", initial_count, "sent snapshots by second", counts)
    cluster.check_condition("seconds until one snapshot for each group", max(counts) <= 30, "<= 30", max(counts))


support.run_test(run_scenario)
