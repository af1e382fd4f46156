"""With 4,096 shards and full witness disks, the first failover stops shards, and status names no witness.

Trigger: the file systems of all storage servers' data_directory are full, and one of three metadata servers is killed.
That causes about 1,365 elections. The data disks have space.
Result: status says healthy and promises the loss of 1 metadata machine. After that loss, about 15% of the gets and 40% or more of
the puts fail with "term-starts.spare: no space left on device". Status reports leaderless shards, but names no witness.
Frequency: every run. It passes with SHARD_COUNT=256 or 2048.
Cause: ReplaceFileFromSpare (internal/base/filesystem/spare_file.go) keeps 64 KiB for any shard_count, and a server saves the
starts of all shards that it leads, not only of the new elections. checkTermStartFile (internal/cluster/agent/term_starts.go) then
rewrites the earlier content, which fits, and so clears the failure.
"""

import os
import subprocess
import time

import cluster
import witness_support as support

KEY_COUNT = 48
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", "4096"))


def run_scenario():
    support.add_nodes("metadata", 3)
    for index in range(8):
        name = f"storage-{index + 1}"
        cluster.mount_ext4(f"data/{name}", 32)
        support.add_node(name, disks=[cluster.create_disk_directory(f"disks/{name}")])
    support.start_cluster(shard_count=SHARD_COUNT)
    if support.put_keys(KEY_COUNT) != {0: KEY_COUNT}:
        raise RuntimeError("the initial puts failed")
    time.sleep(5)

    for name in [] if support.IS_CONTROL else support.list_nodes("storage"):
        for block_size in ("1M", "4K"):
            command = ["dd", "if=/dev/zero", f"of=data/{name}/filler-{block_size}", f"bs={block_size}", "conv=fsync"]
            subprocess.run(command, stderr=subprocess.DEVNULL, check=False)
    time.sleep(5)
    support.print_status()
    support.kill_nodes(["metadata-3"])
    time.sleep(15)
    cluster.check_value("exit codes of gets without metadata-3", support.get_keys(KEY_COUNT), {0: KEY_COUNT})
    cluster.check_value("exit codes of puts without metadata-3", support.put_keys(KEY_COUNT), {0: KEY_COUNT})
    support.print_status()


support.run_test(run_scenario)
