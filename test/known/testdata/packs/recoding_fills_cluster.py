"""A re-coding that cannot fit is accepted, and fills every disk.

Trigger: the disks of a 4+2 cluster are 80% full, with retained versions. The operator runs
'settings --coding 3+3 --recode', which needs 108%. With VARIANT=bucket, the objects are current, and the operator runs
'bucket update --coding 3+3'. There is no fault.

Result: the command is accepted. The rewrites use up all free space and never finish, so puts to any bucket are refused
until the operator changes the coding back. It shows in every run.
CONTROL=1 leaves the objects current, and the settings command is then refused.

Cause: estimateRecodedBytes in internal/metadata/control/redundancy_check.go sums ObjectBytes, which omits retained
versions and open uploads. checkCoding in recode.go estimates no space. No rewrite leaves any free space to puts or repair.
"""

import os
import time
from pathlib import Path

import cluster
import pack_support
from pack_support import log

DISK_MIB = 200
OBJECTS = {f"run/{index}": 15 * cluster.MIB for index in range(50)}
CHANGES_BUCKET = (os.environ.get("VARIANT") == "bucket") and not pack_support.IS_CONTROL


def change_coding(coding):
    command = ("bucket", "update", cluster.BUCKET) if CHANGES_BUCKET else ("settings", "--recode")
    result = cluster.run_cli(*command, "--coding", coding)
    log(*command, "--coding", coding, "exited with", result.returncode, result.stderr.strip())
    return result.returncode == 0


def check_put(description):
    Path("input").write_bytes(bytes(64 * cluster.MIB))
    result = cluster.run_cli("put", "input", "scratch/probe", "--request-timeout", "5s")
    log(pack_support.get_status_line("capacity:"), "|", pack_support.get_status_line("re-coded"))
    cluster.check_condition(f"put {description}", result.returncode == 0, "success", result.stderr.strip()[:200] or "success")


def run_scenario():
    storage_nodes = [{"disks": [cluster.mount_tmpfs(f"disk-{index}", DISK_MIB)]} for index in range(7)]
    pack_support.start_cluster(storage_nodes, shard_count=2, read_lease="2s", stage_timeout="4s")
    pack_support.run_checked("bucket", "create", "scratch")
    pack_support.run_checked("bucket", "update", cluster.BUCKET, "--retain", "30d")
    if any(cluster.put_object(key, size).status != 200 for key, size in OBJECTS.items()):
        raise RuntimeError("a put failed")
    if not (pack_support.IS_CONTROL or CHANGES_BUCKET):
        cluster.delete_objects(list(OBJECTS))
    time.sleep(5)
    log(pack_support.get_status_line("capacity:"))

    if change_coding("3+3"):
        time.sleep(70)
    check_put("of 64 MiB")


cluster.run_test(run_scenario, needs_mounts=True)
