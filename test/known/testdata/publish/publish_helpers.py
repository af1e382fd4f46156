"""Helpers for scripts that publish and download runs."""

import os
import subprocess

import cluster

DEFAULT_TIMERS = {"read_lease": "5m", "stage_timeout": "5m", "repair_delay": "10m"}


def is_control_run():
    return os.environ.get("CONTROL") == "1"


def start_default_cluster(**overrides):
    """Start 3 metadata servers and 6 storage servers with the default timers."""
    cluster.start_cluster([{}] * 6, **(DEFAULT_TIMERS | overrides))


def require_cli(*arguments):
    cluster.run_command(*cluster.CLI, *arguments)


def start_cli(*arguments, **options):
    """Start the command line in the background. The process is killed when the scenario ends."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True} | options
    process = subprocess.Popen([*cluster.CLI, *arguments], **options)
    cluster.cleanup_actions.append(process.kill)
    return process


def write_file(path, content):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as output:
        output.write(content)
