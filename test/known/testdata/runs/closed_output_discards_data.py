"""A command takes a closed standard output for /dev/null, and so reports discarded output as written.

CONTROL=1 redirects the output to /dev/full instead.
"""

import os
import subprocess

import cluster


def run_scenario() -> None:
    cluster.start_cluster([{}] * 6, replica_count=1)
    assert cluster.send_request("PUT", "reads", body=b"ACGT").status == 200
    redirection = ">/dev/full" if os.environ.get("CONTROL") == "1" else ">&-"
    result = subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "sh", *cluster.CLI, "get", "runs/reads", "-"], check=False)
    cluster.check_condition("exit code of get", result.returncode != 0, "not 0", result.returncode)


cluster.run_test(run_scenario)
