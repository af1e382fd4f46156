"""Starts a cluster with the default timers, and mounts its bucket. A mount needs run_test(..., needs_mounts=True)."""

import errno
import os
import subprocess
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"
DEFAULT_TIMERS = {"read_lease": "5m", "stage_timeout": "5m", "repair_delay": "10m"}


def require_cli(*arguments):
    cluster.run_command(*cluster.CLI, *arguments)


def write_files(directory, contents_by_path):
    for path, content in contents_by_path.items():
        Path(directory, path).parent.mkdir(parents=True, exist_ok=True)
        Path(directory, path).write_text(content)


def start_process(name, *arguments, **options):
    """Start the program as cluster.processes[name]. Its output is NAME.log."""
    with open(f"{name}.log", "ab") as log_file:
        options = {"stdout": log_file, "stderr": log_file} | options
        cluster.processes[name] = subprocess.Popen([*cluster.CLI, *arguments], **options)
    return cluster.processes[name]


def start_mount(*flags):
    """Mount cluster.BUCKET, and return the absolute mount point once it is ready."""
    directory = os.path.abspath("mount-point")
    os.makedirs(directory)
    process = start_process("mount", "mount", cluster.BUCKET, directory, *flags, stdout=subprocess.PIPE)
    cluster.mount_points.append(directory)
    if not process.stdout.readline().startswith(b"ready"):
        raise RuntimeError(f"mount exited with {process.wait()}: {Path('mount.log').read_text()}")
    return directory


def call_with_errno(function, *arguments):
    """Return the result of function, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
