"""put --exec with a closed standard input gives its command /dev/null, and replaces the object with no bytes.

CONTROL=1 closes the input inside the command, which then fails.
"""

import os
import subprocess

import cluster

CLOSE_INPUT = ["sh", "-c", 'exec "$@" <&-', "sh"]


def run_scenario() -> None:
    cluster.start_cluster([{}] * 6, replica_count=1)
    assert cluster.send_request("PUT", "reads", body=b"ACGT").status == 200
    put = [*cluster.CLI, "put", "--exec", "runs/reads", "--"]
    command = put + CLOSE_INPUT if os.environ.get("CONTROL") == "1" else CLOSE_INPUT + put
    subprocess.run([*command, "cat"], check=False)
    response = cluster.send_request("GET", "reads")
    assert response.status == 200
    cluster.check_value("content", response.body, b"ACGT")


cluster.run_test(run_scenario)
