"""Helpers for scripts that mount a bucket. They need root, and run_test(..., needs_mounts=True)."""

import errno
import os
import random
import signal
import subprocess
import sys
import time

import cluster

DEFAULT_TIMERS = {"read_lease": "5m", "stage_timeout": "5m", "repair_delay": "10m"}
METADATA_NODES = ["metadata-1", "metadata-2", "metadata-3"]
STORAGE_NODES = [f"storage-{number}" for number in range(1, 7)]


def is_control_run():
    return os.environ.get("CONTROL") == "1"


def start_default_cluster(**overrides):
    """Start 3 metadata servers and 6 storage servers with the default timers."""
    cluster.start_cluster([{}] * len(STORAGE_NODES), **(DEFAULT_TIMERS | overrides))


def require_cli(*arguments):
    cluster.run_command(*cluster.CLI, *arguments)


def generate_file_content(path, size, seed=""):
    return random.Random(seed + path).randbytes(size)


def write_files(directory, sizes_by_path, seed=""):
    for path, size in sizes_by_path.items():
        full_path = os.path.join(directory, path)
        os.makedirs(os.path.dirname(full_path), exist_ok=True)
        with open(full_path, "wb") as output:
            output.write(generate_file_content(path, size, seed))


def start_mount(source, directory, *flags, name="mount", cli=None):
    """Run 'cpstore mount' as cluster.processes[name], and return the absolute mount point once it is ready."""
    directory = os.path.abspath(directory)
    if directory not in cluster.mount_points:
        os.makedirs(directory, exist_ok=True)
    command = [*(cli or cluster.CLI), "mount", source, directory, *flags]
    with open(f"{name}.log", "ab") as log_file:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file)
    cluster.processes[name] = process
    cluster.mount_points.append(directory)
    if not process.stdout.readline().startswith(b"ready"):
        raise RuntimeError(f"{command} exited with {process.wait()}: {read_log(name)}")
    return directory


def read_log(name):
    with open(f"{name}.log") as log_file:
        return log_file.read()


def kill_nodes(names):
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)


def start_job(source_code, *arguments, **options):
    """Run Python source_code in a separate process, which is killed when the scenario ends."""
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True} | options
    process = subprocess.Popen([sys.executable, "-u", "-c", source_code, *arguments], **options)
    cluster.cleanup_actions.append(process.kill)
    return process


def call_with_errno(function, *arguments):
    """Return the result of function, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def read_file(path):
    with open(path, "rb") as source:
        return source.read()


def measure_seconds(function, *arguments):
    start_time = time.monotonic()
    result = function(*arguments)
    return result, round(time.monotonic() - start_time, 2)


def get_resident_mib(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith("VmRSS:"))
