"""watch --runs must not report a copy of a manifest while one of its files is absent.

The scenario arranges the coincidence that eight copied files have the listed versions. With CONTROL=1 they have others.
"""

import json
import os
import subprocess
from pathlib import Path

import cluster


def run_scenario():
    cluster.start_cluster([{}] * 6, replica_count=1)
    os.mkdir("run")
    for index in range(9):
        Path(f"run/{index}").write_text(str(index))
    cluster.run_command(*cluster.CLI, "publish", "run", "runs/original")
    manifest = json.loads(cluster.send_request("GET", "original/manifest.json").body)
    for file in manifest["files"][:8]:
        name = f"runs/copies/run/{file['path']}"
        cluster.run_command(*cluster.CLI, "put", f"run/{file['path']}", name)
        file["version"] = cluster.query_cli("stat", name)["version"] + (os.environ.get("CONTROL") == "1")
    body = json.dumps(manifest).encode()
    response = cluster.send_request("PUT", "copies/run/manifest.json", body=body, headers={"content-type": "application/json"})
    if response.status != 200:
        raise RuntimeError(f"the put of the manifest got status {response.status}")
    with open("reported", "wb") as output_file:
        cluster.processes["watch"] = subprocess.Popen([*cluster.CLI, "watch", "--runs", "runs/copies/"], stdout=output_file)
    cluster.wait_until(lambda: Path("reported").read_text(), 20, 0.1)
    if cluster.has_exited("watch"):
        raise RuntimeError("watch has exited")
    cluster.check_value("reported runs", Path("reported").read_text(), "")


cluster.run_test(run_scenario)
