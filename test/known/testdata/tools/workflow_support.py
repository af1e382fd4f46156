"""Helpers for the scripts of this directory. Those that mount need root, and run_test(..., needs_mounts=True)."""

import os
import subprocess
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_default_cluster():
    """Start 3 metadata servers and 6 storage servers with the default timers."""
    cluster.start_cluster([{}] * 6, read_lease="5m", stage_timeout="5m", repair_delay="10m")


def require_cli(*arguments):
    cluster.run_command(*cluster.CLI, *arguments)


def require_success(response):
    if response.status != 200:
        raise RuntimeError(f"an S3 request returned {response}, expected status 200")
    return response


def write_files(directory, sizes_by_path):
    for path, size in sizes_by_path.items():
        Path(directory, path).parent.mkdir(parents=True, exist_ok=True)
        Path(directory, path).write_bytes(cluster.generate_content(path, size))


def start_mount(directory="mnt", config_path="cluster/client.toml"):
    """Mount BUCKET, and return the absolute mount point once it is ready."""
    os.makedirs(directory)
    command = [cluster.BINARY, "--config", config_path, "mount", cluster.BUCKET, directory]
    with open(f"{directory}.log", "ab") as log_file:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file)
    cluster.processes[directory] = process
    cluster.mount_points.append(os.path.abspath(directory))
    if not process.stdout.readline().startswith(b"ready"):
        raise RuntimeError(f"{command} exited with {process.wait()}")
    return Path(directory).absolute()
