"""Starts a cluster with the default shard count and timers on a tmpfs, and measures its servers."""

import json
import os
import re
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"
METADATA_NAMES = ["metadata-1", "metadata-2", "metadata-3"]
STORAGE_NAMES = [f"storage-{index + 1}" for index in range(8)]
NODE_NAMES = ["gateway-1", *METADATA_NAMES, *STORAGE_NAMES]
HTTP_PORT_OFFSET = 20


def get_parameter(name, default):
    return int(os.environ.get(name, default))


def start_cluster(size_mib=4096, metadata_options="", **settings):
    """Start NODE_NAMES, and create cluster.BUCKET. It needs run_test(needs_mounts=True)."""
    os.environ["XDG_CACHE_HOME"] = os.path.abspath("cache")
    os.environ["CPSTORE_CONFIG"] = os.path.abspath("cluster/client.toml")
    data_directory = cluster.mount_disk("memory", "-t", "tmpfs", "-o", f"size={size_mib}m,nr_inodes=8m", "tmpfs")
    settings = {"data_fragments": 4, "parity_fragments": 2} | settings
    lines = ["[settings]", *(f"{name} = {json.dumps(value)}" for name, value in settings.items())]
    for port, name in enumerate(NODE_NAMES, cluster.BASE_PORT):
        lines += ["[[node]]", f'name = "{name}"', f'role = "{name.split("-")[0]}"', f'address = "127.0.0.1:{port}"']
        lines += [f'http_address = "127.0.0.1:{port + HTTP_PORT_OFFSET}"', f'data_directory = "{data_directory}/{name}"']
        lines += [metadata_options] if name in METADATA_NAMES else []
    Path("inventory.toml").write_text("\n".join(lines) + "\n")
    cluster.run_command(cluster.BINARY, "init", "inventory.toml", "cluster")
    cluster.credentials.update(re.findall(r"""(\w+_key) = ["'](.*)["']""", Path("cluster/client.toml").read_text()))
    # The nodes inherit the timer slack of the systemd unit.
    Path("/proc/self/timerslack_ns").write_text("1000000")
    for name in NODE_NAMES:
        cluster.start_node(name)
    if not cluster.wait_until(lambda: cluster.wait_for_health(30), 90):
        raise RuntimeError("the cluster did not become healthy")
    cluster.run_command(*cluster.CLI, "bucket", "create", cluster.BUCKET)
