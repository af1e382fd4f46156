"""A size with a decimal comma is read as ten times its value, without a message.

Trigger: `mount --cache-size 1,5MiB`, as `df -h` prints sizes in most European locales.
  `--bandwidth` and the sizes in a node's configuration have the same parser. CONTROL=1 writes a decimal point.
Result: the cache file has almost 15 MiB. It shows every time.
Cause: internal/config/units.go: ByteCount.Set calls humanize.ParseBytes, which removes every comma.
"""

import os
import subprocess

import access_support as support
import cluster


def run_scenario():
    support.start_default_cluster()
    size = "1.5MiB" if support.IS_CONTROL else "1,5MiB"
    os.mkdir("mnt")
    cluster.mount_points.append(os.path.abspath("mnt"))
    command = [*cluster.CLI, "mount", "runs", "mnt", "--cache-dir", "cache", "--cache-size", size]
    mount = cluster.processes["mount"] = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    if not mount.stdout.readline().startswith("ready"):
        cluster.check_value(f"exit code for --cache-size {size}", mount.wait(), 2)
        return
    cache_bytes = sum(entry.stat().st_size for entry in os.scandir("cache"))
    limit_bytes = 3 * cluster.MIB // 2
    cluster.check_condition(f"bytes of the cache for --cache-size {size}", cache_bytes <= limit_bytes, f"<= {limit_bytes}", cache_bytes)


cluster.run_test(run_scenario, needs_mounts=True)
