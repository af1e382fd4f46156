"""Replacements take over the host names of cut-off metadata servers. recover does not refuse, and both generations serve.

Each site has its own /etc/hosts, in a private mount namespace, and resolves every name to its own address.
Expected: recover refuses, or the old servers answer no get and acknowledge no put after it. The scenario skips step 1
of the procedure. CONTROL=1 gives the replacements new names. Needs root.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import cluster
import known_support as support

SERVERS = ["metadata-1", "metadata-2", "metadata-3"]


def build_command(site: str, *arguments: str) -> list[str]:
    script = f'mount --bind {site}.hosts /etc/hosts && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", script, "sh", cluster.BINARY, *arguments]


def start_node(site: str, name: str) -> None:
    with open(f"{site}-{name}.log", "ab") as log_file:
        command = build_command(site, "node", "--config", f"cluster/nodes/{name}.toml")
        cluster.processes[f"{site}-{name}"] = subprocess.Popen(command, stdout=log_file, stderr=log_file)


def run_cli(site: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    directory = "old" if site == "old" else "cluster"
    command = build_command(site, "--config", f"{directory}/client.toml", "--request-timeout", "10s", *arguments)
    return subprocess.run(command, capture_output=True, text=True, check=False)


def require_cli(site: str, *arguments: str) -> None:
    result = run_cli(site, *arguments)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")


def write_inventory(host_name: str, data_directory: str) -> list[str]:
    storage_names = [f"storage-{index}" for index in (1, 2, 3)]
    lines = ["[settings]", "shard_count = 4", "data_fragments = 2", "parity_fragments = 1"]
    for port, name in enumerate(SERVERS + storage_names, cluster.BASE_PORT):
        role = name.split("-")[0]
        host, directory = (host_name, data_directory) if role == "metadata" else ("storage.test", "data")
        lines += ["[[node]]", f'name = "{name}"', f'role = "{role}"', f'address = "{host}:{port}"']
        lines += [f'data_directory = "{os.getcwd()}/{directory}/{name}"', f'machine = "{name}"']
    Path("inventory.toml").write_text("\n".join(lines) + "\n")
    cluster.run_command(cluster.BINARY, "init", "inventory.toml", "cluster")
    return storage_names


def run_scenario() -> None:
    Path("old.hosts").write_text("127.0.0.2 metadata.test storage.test\n")
    metadata_ip = "127.0.0.4" if support.IS_CONTROL else "127.0.0.3"
    Path("new.hosts").write_text(f"127.0.0.3 replacement.test storage.test\n{metadata_ip} metadata.test\n")
    storage_names = write_inventory("metadata.test", "data")
    shutil.copytree("cluster", "old")
    for name in SERVERS + storage_names:
        start_node("old", name)
    cluster.wait_until(lambda: run_cli("old", "status", "--wait", "30s").returncode == 0, 60)
    Path("body").write_text("1")
    require_cli("old", "bucket", "create", "runs")
    require_cli("old", "put", "body", "runs/key")
    time.sleep(12)
    require_cli("old", "backup", "backup")

    # The storage servers move to the new site, so the old metadata servers reach only each other.
    for name in storage_names:
        cluster.stop_process(f"old-{name}")
    write_inventory("replacement.test" if support.IS_CONTROL else "metadata.test", "replacement")
    for name in SERVERS + storage_names:
        start_node("new", name)
    time.sleep(3)
    arguments = ["recover", "--config", "cluster/nodes/storage-1.toml", "--backup", "backup", "--accept-data-loss"]
    result = subprocess.run(build_command("new", *arguments), capture_output=True, text=True, check=False)
    print("     recover:", result.returncode, result.stderr.strip()[-300:])
    if "--lost-servers-are-stopped" in result.stderr:
        return
    result.check_returncode()
    Path("body").write_text("2")
    require_cli("new", "put", "body", "runs/key")
    time.sleep(10)
    content = run_cli("old", "get", "runs/key", "-").stdout
    cluster.check_condition("get at the old site", content != "1", "2 or an error", content)
    exit_code = run_cli("old", "put", "body", "runs/other").returncode
    cluster.check_condition("put at the old site", exit_code != 0, "an error", f"exit code {exit_code}")


cluster.run_test(run_scenario)
