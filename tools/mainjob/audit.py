"""Checks that each run is in a state that the results of its publishes and removals allow."""

import concurrent.futures
import subprocess
import time

from machine import Machine
from recorder import CommandRecorder
from run_operations import EXIT_NOT_FOUND, download_run
from run_states import RunState, read_run_states


def list_allowed_exit_codes(state: RunState) -> list[int]:
    """Return the exit codes that a download of a run in state may have."""
    if state["remove"] == "acknowledged":
        return [EXIT_NOT_FOUND]
    if state["publish"] == "acknowledged" and state["remove"] is None:
        return [0]
    return [0, EXIT_NOT_FOUND]


def audit_run(recorder: CommandRecorder, slot: int, run_path: str, state: RunState) -> None:
    def record_violation(exit_code: int | None) -> None:
        now = time.time()
        recorder.append_record(
            operation="VIOLATION", start=now, end=now, exit_code=exit_code, run=run_path, state=state
        )

    exit_code = download_run(recorder, run_path, state["shape"], slot, max_tries=5)
    if exit_code not in list_allowed_exit_codes(state):
        record_violation(exit_code)
    if state["remove"] == "acknowledged":
        command = recorder.machine.build_command("read", slot, "ls", f"{run_path}/", "--recursive")
        if subprocess.run(command, capture_output=True, check=False).stdout:
            record_violation(0)
    recorder.append_record(operation="audited", run=run_path, state=state, download_exit_code=exit_code)


def audit_runs(machine: Machine, label: str, concurrency: int) -> None:
    recorder, start_time = CommandRecorder(machine, label), time.time()
    recorder.append_record(operation="load", start=start_time, parameters={})
    states = read_run_states(machine.output_directory)
    with concurrent.futures.ThreadPoolExecutor(concurrency) as executor:
        futures = [executor.submit(audit_run, recorder, slot, *item) for slot, item in enumerate(states.items())]
    for future in futures:
        future.result()
    recorder.print_summary(start_time)
