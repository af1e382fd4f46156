"""Schedules the publishers, consumers and removals of one load, each on its own thread."""

import concurrent.futures
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from layout import list_hosts
from machine import BUCKET, Machine, format_publisher_prefix
from recorder import CommandRecorder
from run_operations import download_run, read_mounted_run, write_run
from run_states import read_run_states
from server_profile import save_profile
from source_trees import MARKER_NAME, get_source_directory, write_instrument_directory

Task = Callable[[], None]


@dataclass(frozen=True)
class LoadOptions:
    """The arguments of `run_machine.py load`."""

    label: str
    publishers: int
    mix: str
    rounds: int
    round_seconds: float
    consumers: int
    consume_label: str | None
    until_every: int
    mount_every: int
    remove_labels: str
    remove_seconds: float
    lead_seconds: float
    deadline: float
    max_tries: int
    profile_seconds: int


def format_run_path(label: str, machine_index: int, slot: int, round_index: int) -> str:
    return f"{BUCKET}/{format_publisher_prefix(machine_index, slot)}{label}-{round_index}"


def select_shape(mix: str, machine_index: int, slot: int, round_index: int) -> str:
    """Publishers and consumers on different machines derive the same shape from mix, such as small=10,medium=7."""
    shapes = [name for name, count in (item.split("=") for item in mix.split(",")) for _ in range(int(count))]
    return shapes[(slot + machine_index + 7 * round_index) % len(shapes)]


@dataclass(frozen=True)
class Load:
    machine: Machine
    options: LoadOptions
    recorder: CommandRecorder
    # The Unix time from which publishers and removals start. Consumers start earlier.
    start_time: float

    def publish_runs(self, slot: int) -> None:
        phase = random.random() * self.options.round_seconds
        for round_index in range(self.options.rounds):
            if not self.recorder.wait_until_time(self.start_time + phase + round_index * self.options.round_seconds):
                return
            self.publish_run(slot, round_index)

    def publish_run(self, slot: int, round_index: int) -> None:
        machine, options = self.machine, self.options
        run_path = format_run_path(options.label, machine.index, slot, round_index)
        shape = select_shape(options.mix, machine.index, slot, round_index)
        grant = mode = ("create", "write")[(slot + round_index) % 2]
        directory = source_directory = get_source_directory(machine, shape)
        flags: list[str] = []
        writer = None
        if options.until_every and (slot % options.until_every == 0):
            mode, flags = "until", ["--until", f"/{MARKER_NAME}", "--exclude", "*.tmp"]
            directory = Path(tempfile.mkdtemp(dir=machine.data_directory))
            writer = threading.Thread(target=write_instrument_directory, args=(source_directory, directory))
            writer.start()
        command = machine.build_command(grant, slot // 2, "publish", directory, run_path, *flags)
        write_run(self.recorder, "publish", command, run_path, slot, options.max_tries, shape=shape, mode=mode)
        if writer:
            writer.join()
            shutil.rmtree(directory)

    def consume_runs(self, machine_index: int, slot: int, mount_directory: Path | None) -> None:
        options = self.options
        for round_index in range(options.rounds):
            run_path = format_run_path(options.consume_label or options.label, machine_index, slot, round_index)
            shape = select_shape(options.mix, machine_index, slot, round_index)
            if self.recorder.stop_event.is_set():
                return
            if mount_directory:
                read_mounted_run(self.recorder, run_path, shape, options.max_tries, mount_directory)
            else:
                download_run(self.recorder, run_path, shape, slot, options.max_tries, "--wait")

    def remove_run(self, run_path: str, shape: str, slot: int) -> None:
        if self.recorder.wait_until_time(self.start_time + random.random() * self.options.remove_seconds):
            command = self.machine.build_command("write", slot, "rm", run_path, "--recursive")
            write_run(self.recorder, "remove", command, run_path, slot, self.options.max_tries, shape=shape)

    def plan_tasks(self, mount_directory: Path | None) -> list[Task]:
        """Without mount_directory, every consumer downloads."""
        machine, options = self.machine, self.options
        tasks: list[Task] = []
        for slot in range(options.publishers):
            if not options.consume_label:
                tasks.append(partial(self.publish_runs, slot))
            for consumer_index in range(options.consumers):
                publisher_index = (machine.index + 1 + 3 * consumer_index) % machine.client_count
                consumer_slot = slot * options.consumers + consumer_index
                uses_mount = mount_directory and (consumer_slot - 1) % options.mount_every == 0
                tasks.append(partial(self.consume_runs, publisher_index, slot, mount_directory if uses_mount else None))
        for slot, (run_path, state) in enumerate(sorted(read_run_states(machine.output_directory).items())):
            label = run_path.split("/")[-1].rsplit("-", 1)[0]
            if label in options.remove_labels.split(",") and state["remove"] != "acknowledged":
                tasks.append(partial(self.remove_run, run_path, state["shape"], slot))
        return tasks

    def start_mount(self, directory: Path) -> tuple[subprocess.Popen[bytes], bool]:
        """Return the process, and whether it has mounted the bucket on directory."""
        with open(self.machine.output_directory / f"{self.options.label}-mount.log", "w") as log_file:
            command = self.machine.build_command("read", 0, "mount", BUCKET, directory)
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file)
        assert process.stdout is not None
        return process, process.stdout.readline().startswith(b"ready")

    def run_tasks(self) -> None:
        """Return when all tasks have ended, or have been terminated at the deadline."""
        mount_directory = Path(tempfile.mkdtemp(dir=self.machine.scratch_directory))
        mount_process, is_mounted = self.start_mount(mount_directory) if self.options.mount_every else (None, False)
        tasks = self.plan_tasks(mount_directory if is_mounted else None)
        with concurrent.futures.ThreadPoolExecutor(max(1, len(tasks))) as executor:
            futures = [executor.submit(task) for task in tasks]
            concurrent.futures.wait(futures, self.start_time + self.options.deadline - time.time())
            self.recorder.terminate_commands(signal.SIGTERM)
            concurrent.futures.wait(futures, 5)
            self.recorder.terminate_commands(signal.SIGKILL)
            if mount_process:
                mount_process.terminate()
                mount_process.wait()
        for future in futures:
            future.result()


def run_load(machine: Machine, options: LoadOptions, parameters: dict[str, str]) -> None:
    """Run a client's tasks, or profile a server meanwhile. parameters goes into the first record."""
    if options.profile_seconds:
        machine.wait_for_hosts(list_hosts(machine.layout), port_offset=4)
    else:
        machine.wait_for_hosts(machine.layout["client"], port_offset=1)
    start_time = time.time() + options.lead_seconds
    if machine.role != "client":
        time.sleep(options.lead_seconds)
        save_profile(machine, options.label, options.profile_seconds)
        return
    recorder = CommandRecorder(machine, options.label)
    recorder.append_record(operation="load", start=start_time, parameters=parameters)
    threading.Thread(target=recorder.enforce_memory_limit, daemon=True).start()
    Load(machine, options, recorder, start_time).run_tasks()
    recorder.print_summary(start_time)
