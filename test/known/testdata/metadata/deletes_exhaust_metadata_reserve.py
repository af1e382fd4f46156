"""On full metadata disks, `cpstore rm --recursive` uses up the reserve, and the cluster stops for good.

Puts fill three equal disks until they are refused. The operator then deletes the objects, as docs/operations.md
advises. Expected: "Reads and deletes continue", and "puts resume by themselves". No other program writes to the disks.
With CONTROL=1 the puts stop at 40% of the disks. A small cache_size gives a small reserve. Requires root.
"""

import os
from pathlib import Path

import cluster
import metadata_support as support

DISK_MIB = int(os.environ.get("DISK_MIB", "512"))
CACHE_SIZE = os.environ.get("CACHE_SIZE", "4 MiB")
OBJECT_BYTES = int(os.environ.get("OBJECT_BYTES", "4096"))
SERVERS = ["metadata-1", "metadata-2", "metadata-3"]


def print_free_space(description):
    print(f"     free MiB {description}:", {name: support.get_free_mib(name) for name in SERVERS}, flush=True)


def run_scenario():
    stress_client = support.build_stress_client()
    for name in SERVERS:
        cluster.mount_tmpfs(f"data/{name}", DISK_MIB)
    support.start_nodes(support.write_inventory({"shard_count": 12, "read_lease": "30s"}, cache_size=CACHE_SIZE))
    Path("input").write_text("content")
    cluster.run_command(*cluster.CLI, "put", "input", "runs/kept")
    object_count = DISK_MIB * cluster.MIB // OBJECT_BYTES * (40 if support.IS_CONTROL else 100) // 100
    arguments = ["--count", object_count, "--size", OBJECT_BYTES, "--timeout", "5s", "--stop-at-error", "put"]
    summary = support.run_stress_client(stress_client, *arguments)
    print_free_space(f"after {summary['success_count']} puts")
    print("     refusal:", list(summary["errors"])[:1])

    result = cluster.run_cli("rm", "--recursive", "runs/object/")
    print(f"     rm: {result.stdout.strip()[:200]} {result.stderr.strip()[:300]}")
    print_free_space("after rm")
    cluster.check_value("exit code of rm --recursive", result.returncode, 0)

    def is_writable():
        return cluster.run_cli("put", "input", "runs/new", "--request-timeout", "5s").returncode == 0

    cluster.check_value("puts resume within 3 x read_lease", cluster.wait_until(is_writable, 90), True)
    print_free_space("at the end")
    cluster.check_value("exit code of a get", cluster.run_cli("get", "runs/kept", "-", "--request-timeout", "5s").returncode, 0)
    print("     status:", cluster.run_cli("status", "--request-timeout", "5s").stdout.splitlines()[:3])


cluster.run_test(run_scenario, needs_mounts=True)
