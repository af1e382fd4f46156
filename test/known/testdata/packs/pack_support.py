"""Helpers for the scenarios of packs, rewrites and re-coding."""

import json
import os
import time
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def write_inventory(storage_nodes, uses_tls=False, metadata_count=3):
    """Generate the node files, and return the node names. storage_nodes has one table of inventory keys per server.

    If those have zones, metadata server N is in zone-N.
    """
    nodes = {"gateway-1": {}} | {f"metadata-{index + 1}": {"cache_size": "64 MiB"} for index in range(metadata_count)}
    if any("zone" in (keys or {}) for keys in storage_nodes):
        for number in range(1, metadata_count + 1):
            nodes[f"metadata-{number}"]["zone"] = f"zone-{number}"
    nodes |= {f"storage-{index + 1}": keys for index, keys in enumerate(storage_nodes)}
    lines = [f"tls = {json.dumps(uses_tls)}", "[settings]"]
    lines += [f"{name} = {json.dumps(value)}" for name, value in cluster.settings.items()]
    for port, (name, keys) in enumerate(nodes.items(), cluster.BASE_PORT):
        if keys is None:
            continue
        lines += ["[[node]]", f'name = "{name}"', f'role = "{name.split("-")[0]}"', f'address = "127.0.0.1:{port}"']
        lines += [f'data_directory = "{os.getcwd()}/data/{name}/cpstore"']
        if name.startswith("metadata"):
            lines += [f'http_address = "127.0.0.1:{port + 40}"']
        for key, value in keys.items():
            if isinstance(value, dict):
                value = "{ " + ", ".join(f'"{path}" = "{text}"' for path, text in value.items()) + " }"
            else:
                value = json.dumps(value)
            lines += [f"{key} = {value}"]
    Path("inventory.toml").write_text("\n".join(lines) + "\n")
    cluster.run_command(cluster.BINARY, "init", "inventory.toml", "cluster")
    text = Path("cluster/client.toml").read_text()
    cluster.credentials.update(cluster.re.findall(r"""(\w+_key) = ["'](.*)["']""", text))
    return [name for name, keys in nodes.items() if keys is not None]


def start_cluster(storage_nodes, uses_tls=False, metadata_count=3, **overrides):
    """Start a gateway and all servers, and create cluster.BUCKET."""
    cluster.settings.update(overrides)
    names = write_inventory(storage_nodes, uses_tls, metadata_count)
    for name in names:
        cluster.start_node(name)
    def is_ready():
        return cluster.wait_for_health(30) and len(cluster.get_status()["nodes"]) == len(names)
    if not cluster.wait_until(is_ready, 60):
        raise RuntimeError("the cluster did not start")
    run_checked("bucket", "create", cluster.BUCKET)


def run_checked(*arguments):
    result = cluster.run_cli(*arguments)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def write_run(directory, file_count, file_bytes):
    """Write file_count files of random bytes, and return their names."""
    os.makedirs(directory)
    names = [f"f{index:05}" for index in range(file_count)]
    for name in names:
        Path(directory, name).write_bytes(cluster.generate_content(f"{directory}/{name}", file_bytes))
    return names


def measure_segment_bytes(root="."):
    """Return the allocated bytes of all segment files below root."""
    total = 0
    for directory, _, names in os.walk(root):
        if os.path.basename(directory) == "segments":
            for name in names:
                with cluster.contextlib.suppress(FileNotFoundError):
                    total += os.stat(os.path.join(directory, name)).st_blocks * 512
    return total


def get_status_line(label):
    """Return the line of 'cpstore status' that contains label."""
    return next((line.strip() for line in cluster.run_cli("status").stdout.splitlines() if label in line), "")
