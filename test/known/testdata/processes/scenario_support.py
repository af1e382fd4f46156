"""Extends procedure_support with background commands, default timers and measurements of space."""

import os
import signal
import subprocess
import time
from pathlib import Path

import cluster
import procedure_support as support

DEFAULT_TIMERS = {"read_lease": "5m", "stage_timeout": "5m", "repair_delay": "10m"}


def start_default_cluster(metadata_count=3, storage_count=6, **overrides):
    support.add_nodes(metadata_count, storage_count)
    support.start_cluster(**(DEFAULT_TIMERS | overrides))


def write_file(path, content):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content)


def start_cli(name, *arguments, config_path="cluster/client.toml", **options):
    """Start the command line in the background. Its outputs go to NAME.log."""
    environment = os.environ | {"XDG_CACHE_HOME": f"{os.getcwd()}/cache"}
    with open(f"{name}.log", "wb") as log_file:
        options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, "env": environment} | options
        cluster.processes[name] = subprocess.Popen([cluster.BINARY, "--config", config_path, *arguments], **options)
    return cluster.processes[name]


def wait_for_exit(name, timeout_seconds):
    """Return the exit code of a process from start_cli, or None if it still runs after timeout_seconds."""
    cluster.wait_until(lambda: cluster.has_exited(name), timeout_seconds, 0.05)
    exit_code = cluster.processes[name].poll()
    support.log_step(f"{name} has exit code {exit_code}: {Path(f'{name}.log').read_text().strip()[-700:]}")
    return exit_code


def run_cli_with_key(config_path, *arguments):
    command = [cluster.BINARY, "--config", config_path, *arguments]
    environment = os.environ | {"XDG_CACHE_HOME": f"{os.getcwd()}/cache"}
    return subprocess.run(command, capture_output=True, text=True, timeout=200, check=False, env=environment)


def signal_nodes(names, signal_number):
    for name in names:
        cluster.processes[name].send_signal(signal_number)


def pause_process(process):
    """Send SIGSTOP, and wait until every thread has stopped. Return False if the process has exited."""
    process.send_signal(signal.SIGSTOP)
    while process.poll() is None:
        try:
            states = [path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{process.pid}/task").glob("*/stat")]
        except OSError:
            continue
        if set(states) == {"T"}:
            return True
        time.sleep(0.001)
    return False


def list_segment_paths():
    return [path for path in Path("data").glob("storage-*/**/segments/*") if path.is_file()]


def measure_segment_bytes():
    """Return the allocated bytes of the segment files of all storage servers."""
    total_bytes = 0
    for path in list_segment_paths():
        with cluster.contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def get_status_line(label):
    return next((line.strip() for line in support.run_cli("status").stdout.splitlines() if label in line), "")
