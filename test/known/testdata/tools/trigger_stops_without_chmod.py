"""On a file system that refuses chmod, a trigger exits at its second save of the cursor, and delivers nothing after a restart.

Trigger: the cursor file is on a file system that applies the mode of a new file, but refuses chmod: `bindfs --chmod-deny` here.
Those with fixed modes, such as exFAT, pass. CONTROL=1 omits that option.

Result: the first save creates the file. Each later one fails with EPERM, and the watch exits with 1, so one run of four is delivered.
A second `get` to one file fails in the same way. It shows in every run.

Cause: replaceKeepingRights in internal/base/localfile/write.go creates the replacement with mode 0600, so copyAccessRights needs
a chmod to reach the mode that the watch itself gave the first file.

It needs root and bindfs.
"""

import os
import subprocess
from pathlib import Path

import cluster
from workflow_support import IS_CONTROL, require_cli, start_default_cluster, write_files

RUN_NAMES = ["41", "42", "43", "44"]


def run_scenario():
    start_default_cluster()
    write_files("source", {"reads.fastq": 100})
    for run_name in RUN_NAMES:
        require_cli("publish", "source", f"runs/{run_name}")
    for directory in ("backing", "share"):
        os.mkdir(directory)
    cluster.run_command("bindfs", *([] if IS_CONTROL else ["--chmod-deny"]), "backing", "share")
    cluster.mount_points.append(os.path.abspath("share"))
    command = [*cluster.CLI, "watch", "runs", "--runs", "--cursor-file", "share/cursor", "--exec", "--"]
    command += ["sh", "-c", 'echo "$CPSTORE_PREFIX" >> deliveries']
    Path("deliveries").touch()
    for _ in RUN_NAMES:
        subprocess.run(["timeout", "3", *command], check=False)
    cluster.check_value("deliveries", sorted(Path("deliveries").read_text().split()), RUN_NAMES)


cluster.run_test(run_scenario, needs_mounts=True)
