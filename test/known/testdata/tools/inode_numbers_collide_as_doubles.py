"""Programs that hold an inode number in a double take hundreds of a run's files for one file.

Trigger: a run of 3,000 files, read by a program that skips the inode numbers that it has seen, as JavaScript's fs.stat
returns them. This script does the same with floats. CONTROL=1 reads a download.

Result: only a few distinct numbers remain. The npm package get-folder-size 2 reported 8.3 MB for a run of 108.8 MB.
It shows in nearly every run: in all but the 1 of 1,000 whose base number is below 2^53.

Cause: Entry.ComputeInodeNumber in internal/mount/namespace/namespace.go adds a file's index to a 63-bit hash. Doubles
of that size are up to 1,024 apart. A hash of 52 bits would be exact.
"""

import os
from pathlib import Path

import cluster
from workflow_support import IS_CONTROL, require_cli, start_default_cluster, start_mount, write_files

FILE_COUNT = 3000


def run_scenario():
    start_default_cluster()
    write_files("source", {f"tile-{index:04}": 100 for index in range(FILE_COUNT)})
    require_cli("publish", "source", "runs/42")
    require_cli("download", "runs/42", "downloaded")
    directory = Path("downloaded") if IS_CONTROL else start_mount() / "42"
    inode_numbers = {float(os.stat(path).st_ino) for path in directory.iterdir()}
    cluster.check_value("distinct inode numbers as doubles", len(inode_numbers), FILE_COUNT)


cluster.run_test(run_scenario, needs_mounts=True)
