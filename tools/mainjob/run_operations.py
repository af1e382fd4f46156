"""The operations on one run, with their retries. slot selects an access key."""

import subprocess
import tempfile
import time
from pathlib import Path

from recorder import CommandRecorder
from source_trees import get_source_directory

EXIT_NOT_FOUND = 3
EXIT_UNAVAILABLE = 6
DIFF_EXIT_ERROR = 2


def check_visible_run(recorder: CommandRecorder, run_path: str, slot: int) -> None:
    """A run must have no manifest (exit code 3) or all its files (0). Exit code 1 is a violation."""
    for _ in range(10):
        command = recorder.machine.build_command("read", slot, "verify", run_path, "--quick")
        if recorder.run_command("check", command, run=run_path) != EXIT_UNAVAILABLE:
            return


def write_run(
    recorder: CommandRecorder,
    operation: str,
    command: list[str],
    run_path: str,
    slot: int,
    max_tries: int,
    **fields: str,
) -> None:
    """Repeat the publish or removal in command until it succeeds, and check the run after each failure."""
    for try_index in range(max_tries):
        if recorder.run_command(operation, command, run=run_path, **fields, try_index=try_index) in (0, None):
            return
        check_visible_run(recorder, run_path, slot)
        time.sleep(1)


def download_run(
    recorder: CommandRecorder, run_path: str, shape: str, slot: int, max_tries: int, *flags: str
) -> int | None:
    """Download a run and compare it with its source. Return the last exit code of the download."""
    machine = recorder.machine
    parent = Path(tempfile.mkdtemp(dir=machine.scratch_directory))
    command = machine.build_command("read", slot, "download", run_path, parent / "run", *flags)
    exit_code = None
    for try_index in range(max_tries):
        exit_code = recorder.run_command("download", command, run=run_path, shape=shape, try_index=try_index)
        if exit_code != EXIT_UNAVAILABLE:
            break
        time.sleep(1)
    if exit_code == 0:
        diff_command = ["diff", "-rq", str(get_source_directory(machine, shape)), str(parent / "run")]
        recorder.run_command("compare", diff_command, run=run_path)
    subprocess.run(["rm", "-rf", parent], check=True)
    return exit_code


def read_mounted_run(
    recorder: CommandRecorder, run_path: str, shape: str, max_tries: int, mount_directory: Path
) -> None:
    """Wait for a run to appear in mount_directory, and compare it with its source."""
    directory = mount_directory / run_path.split("/", 1)[1]
    # A failed stat of the manifest needs no listing of an unfinished publish.
    while subprocess.run(["test", "-e", directory / "manifest.json"], check=False).returncode != 0:
        if recorder.stop_event.wait(1):
            return
    command = ["diff", "-rq", str(get_source_directory(recorder.machine, shape)), str(directory)]
    for try_index in range(max_tries):
        exit_code = recorder.run_command("mount_read", command, run=run_path, shape=shape, try_index=try_index)
        if exit_code != DIFF_EXIT_ERROR:
            return
        time.sleep(1)
