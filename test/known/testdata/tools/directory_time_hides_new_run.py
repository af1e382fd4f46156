"""A workflow whose input is a directory of runs on the mount reports "up to date" after a new run has appeared there.

Trigger: make builds a summary from the directory aligned/, a second run is published into it, and make runs again.
Snakemake 7.21 behaves in the same way for such an input. CONTROL=1 uses a local directory that `download` fills.

Result: make exits with 0 and keeps the summary of one run. It shows in every run.

Cause: lookUpDirectory in internal/mount/namespace/lookup.go gives each directory outside of runs n.root.ModifiedAt,
and fileSystem.setEntry lets the kernel cache that for 24 h.

It needs make.
"""

import os
import time
from pathlib import Path

import cluster
from workflow_support import IS_CONTROL, require_cli, start_default_cluster, start_mount, write_files


def run_scenario():
    start_default_cluster()
    write_files("results", {"flagstat.txt": 500})
    os.makedirs("local/aligned")
    input_directory = (Path("local") if IS_CONTROL else start_mount()) / "aligned"
    Path("Makefile").write_text(f"summary.txt: {input_directory}\n\tls $< > $@\n")
    for run_name in ("41", "42"):
        time.sleep(1.1)
        require_cli("publish", "results", f"runs/aligned/{run_name}")
        require_cli("download", f"runs/aligned/{run_name}", f"local/aligned/{run_name}")
        time.sleep(0.5)
        cluster.run_command("make")
    cluster.check_value("runs in the summary", Path("summary.txt").read_text().split(), ["41", "42"])


cluster.run_test(run_scenario, needs_mounts=True)
