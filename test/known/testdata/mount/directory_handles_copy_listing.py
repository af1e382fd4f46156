"""Each open handle of a run's directory holds its own copy of the listing in the mount's memory, without a bound.

Trigger: 32 jobs iterate over one directory of 400,000 entries, as with os.scandir or `find -exec`. One process stands in for them.

Result: the mount grows from 0.16 to 2.1 GiB, by 160 bytes for each entry and handle, although the run never changes.
It shows in every run. CONTROL=1 closes each handle before it opens the next.

Cause: fileSystem.readDirectory keeps the result of Namespace.List, a new Entry for each child, in directoryHandle until the release.
"""

import os

import cluster
import mount_support

ENTRY_COUNT = 400_000
HANDLE_COUNT = 32
# 2 million entries of 250 bytes, and the garbage collector's share.
LIMIT_MIB = 1000


def run_scenario():
    mount_support.start_default_cluster()
    source = cluster.mount_disk("source", "-t", "tmpfs", "-o", "nr_inodes=1m", "tmpfs")
    mount_support.write_files(source, {"tiles/0": 10})
    # Links need no objects, so they are published quickly.
    for index in range(ENTRY_COUNT):
        os.symlink("0", f"{source}/tiles/link-{index:07}")
    mount_support.require_cli("publish", source, "runs/42")
    directory = mount_support.start_mount("runs", "mount-point")
    iterators = []
    for _ in range(HANDLE_COUNT):
        iterators.append(os.scandir(f"{directory}/42/tiles"))
        next(iterators[-1])
        if mount_support.is_control_run():
            iterators[-1].close()
    resident_mib = mount_support.get_resident_mib(cluster.processes["mount"])
    cluster.check_condition(f"resident MiB after {HANDLE_COUNT} handles", resident_mib <= LIMIT_MIB, f"<= {LIMIT_MIB}", resident_mib)


cluster.run_test(run_scenario, needs_mounts=True)
