"""Runs the commands of one step, and appends a record of each to LABEL.jsonl in the output directory."""

import collections
import contextlib
import json
import os
import random
import signal
import tempfile
import threading
import time
from typing import Any

from machine import Machine
from procfs import read_available_mib

# Below this much available memory, no command starts. Below a third of it, enforce_memory_limit kills them all.
MIN_AVAILABLE_MIB = 1500


class CommandRecorder:
    """Safe for concurrent use."""

    def __init__(self, machine: Machine, label: str) -> None:
        self.machine = machine
        self.stop_event = threading.Event()
        self._output_path = machine.output_directory / f"{label}.jsonl"
        self._record_lock = threading.Lock()
        self._records: list[dict[str, Any]] = []
        self._running_pids: set[int] = set()

    def append_record(self, **record: object) -> None:
        with self._record_lock:
            self._records.append(record)
            with open(self._output_path, "a") as output_file:
                print(json.dumps(record, separators=(",", ":")), file=output_file)

    def run_command(self, operation: str, command: list[str], **fields: object) -> int | None:
        """Run command, record its result with fields, and return its exit code, or None if the step is stopping."""
        while read_available_mib() < MIN_AVAILABLE_MIB and not self.stop_event.is_set():
            fields["was_delayed_for_memory"] = True
            time.sleep(random.random())
        if self.stop_event.is_set():
            return None
        with tempfile.TemporaryFile(dir=self.machine.scratch_directory) as log_file:
            start_time = time.time()
            actions = [(os.POSIX_SPAWN_DUP2, log_file.fileno(), descriptor) for descriptor in (1, 2)]
            pid = os.posix_spawnp(command[0], command, os.environ, file_actions=actions)
            self._running_pids.add(pid)
            _, status, usage = os.wait4(pid, 0)
            end_time = time.time()
            self._running_pids.discard(pid)
            exit_code = os.waitstatus_to_exitcode(status)
            if exit_code != 0:
                log_file.seek(0)
                fields["message"] = log_file.read().decode(errors="replace")[-600:]
                fields["was_terminated"] = self.stop_event.is_set()
        self.append_record(
            operation=operation,
            start=round(start_time, 3),
            end=round(end_time, 3),
            exit_code=exit_code,
            user=round(usage.ru_utime, 3),
            system=round(usage.ru_stime, 3),
            mib=usage.ru_maxrss // 1024,
            **fields,
        )
        return None if self.stop_event.is_set() and exit_code != 0 else exit_code

    def wait_until_time(self, start_time: float) -> bool:
        """Return False if the step stops before the Unix time start_time."""
        return not self.stop_event.wait(max(0, start_time - time.time()))

    def terminate_commands(self, signal_number: int) -> None:
        self.stop_event.set()
        for pid in list(self._running_pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def enforce_memory_limit(self) -> None:
        """Block until the step stops."""
        while not self.stop_event.wait(0.2):
            if read_available_mib() < MIN_AVAILABLE_MIB / 3:
                self.append_record(operation="out_of_memory", start=time.time(), end=time.time(), exit_code=1)
                self.terminate_commands(signal.SIGKILL)

    def print_summary(self, start_time: float) -> None:
        """Print one line with the counts of each operation's exit codes, in which T means terminated."""
        counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
        last_end_times = {}
        for record in self._records:
            if "exit_code" in record:
                counts[record["operation"]]["T" if record.get("was_terminated") else str(record["exit_code"])] += 1
                last_end_times[record["operation"]] = record["end"] - start_time
        for operation, end_time in sorted(last_end_times.items()):
            exit_codes = ",".join(f"{code}x{count}" for code, count in sorted(counts[operation].items()))
            print(f"{operation[:5]} {exit_codes} {end_time:.0f}s;", end=" ")
        failures = [record for record in self._records if record.get("message") and not record["was_terminated"]]
        print(failures[0]["message"][-260:] if failures and self.machine.index % 4 == 0 else "")
