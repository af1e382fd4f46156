"""`publish --follow-links` and `verify --follow-links` exit with 0 for a run that lacks a workflow's directory outputs.

Trigger: the results are links into a work directory, and one of them names a directory. The work directory is deleted after
`verify`. CONTROL=1 has a real directory with a link to the file.

Result: the run holds a dangling link, and the directory's files exist nowhere. `publish` prints one warning, which
advises the flag that it was given; `verify` prints none. It shows in every run.

Cause: the scan in internal/client/runs/scan_walk.go follows only links to regular files.

It passes if the run holds the file, or if either command fails.
"""

import os
import shutil
from pathlib import Path

import cluster
from workflow_support import IS_CONTROL, require_cli, start_default_cluster, write_files


def run_scenario():
    start_default_cluster()
    write_files("work", {"report.html": 100, "report_data/statistics.tsv": 100})
    for path in ("report.html", "report_data/statistics.tsv" if IS_CONTROL else "report_data"):
        Path("results", path).parent.mkdir(parents=True, exist_ok=True)
        os.symlink(os.path.abspath(f"work/{path}"), f"results/{path}")
    for arguments in (["publish", "results", "runs/42"], ["verify", "runs/42", "results"]):
        result = cluster.run_cli(*arguments, "--follow-links")
        print(f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode != 0:
            return
    shutil.rmtree("work")
    require_cli("download", "runs/42", "downloaded")
    cluster.check_value("report_data/statistics.tsv exists", os.path.exists("downloaded/report_data/statistics.tsv"), True)


cluster.run_test(run_scenario)
