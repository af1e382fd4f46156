"""Runs `cpstore watch` processes, and saves every 5 s the times at which they have printed each run."""

import collections
import gzip
import json
import os
import re
import selectors
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass, field

from machine import BUCKET, Machine, format_publisher_prefix
from procfs import TICKS_PER_SECOND, read_process_usage

SAVE_INTERVAL_SECONDS = 5


@dataclass(frozen=True)
class WatchOptions:
    """The arguments of `run_machine.py watch`."""

    label: str
    bucket_watchers: int
    prefix_watchers: int
    skip_existing: bool
    duration: float


@dataclass
class Watcher:
    process: subprocess.Popen[bytes]
    # It is empty for a watcher of the whole bucket.
    prefix: str
    seen_runs: set[str] = field(default_factory=set)
    partial_line: bytes = b""


class WatcherGroup:
    """The watchers of one machine. One thread reads the output of all."""

    def __init__(self, machine: Machine, options: WatchOptions) -> None:
        self.machine = machine
        self.options = options
        self.start_time = time.time()
        self.selector = selectors.DefaultSelector()
        self.watchers: list[Watcher] = []
        # The Unix times of the events, by the kind of watcher and by run.
        self.event_times: dict[str, dict[str, list[float]]] = {
            kind: collections.defaultdict(list) for kind in ("bucket", "prefix")
        }
        self.commit_times: dict[str, str] = {}
        self.duplicate_count = 0

    def start_watchers(self) -> None:
        machine, options = self.machine, self.options
        publisher_index = (machine.index + 2) % machine.client_count
        prefixes = [""] * options.bucket_watchers
        prefixes += [format_publisher_prefix(publisher_index, slot) for slot in range(options.prefix_watchers)]
        flags = ["--runs", "--json", *(["--skip-existing"] if options.skip_existing else [])]
        with open(machine.output_directory / f"watch-{options.label}.log", "a") as log_file:
            for slot, prefix in enumerate(prefixes):
                command = machine.build_command("read", slot, "watch", f"{BUCKET}/{prefix}", *flags)
                process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file)
                assert process.stdout is not None
                self.watchers.append(Watcher(process, prefix))
                self.selector.register(process.stdout, selectors.EVENT_READ, self.watchers[-1])

    def read_events(self) -> float:
        """Wait up to 0.5 s for output, and return the Unix time at which the wait has ended."""
        ready = self.selector.select(0.5)
        now = round(time.time(), 3)
        for key, _ in ready:
            watcher, content = key.data, os.read(key.fd, 1 << 16)
            if not content:
                self.selector.unregister(key.fileobj)
            *lines, watcher.partial_line = (watcher.partial_line + content).split(b"\n")
            for line in lines:
                self.record_event(watcher, line, now)
        return now

    def record_event(self, watcher: Watcher, line: bytes, event_time: float) -> None:
        # Every watcher of the bucket prints each run, so only the first line of a run is decoded as JSON.
        match = re.search(rb'"key":"([^"]*)/manifest.json"', line)
        if match is None:
            raise ValueError(f"the watcher of prefix {watcher.prefix!r} printed {line!r}, expected a manifest's key")
        run = sys.intern(match[1].decode())
        if run not in self.commit_times:
            self.commit_times[run] = json.loads(line)["modified_at"]
        if run in watcher.seen_runs:
            self.duplicate_count += 1
        else:
            watcher.seen_runs.add(run)
            self.event_times["prefix" if watcher.prefix else "bucket"][run].append(event_time)

    def save_report(self) -> None:
        processes = [watcher.process for watcher in self.watchers]
        usages = [read_process_usage(process.pid) for process in processes if process.poll() is None]
        commit_times = self.commit_times
        # The first machine saves the commit times of the bucket's watchers for all.
        if self.machine.index != 0:
            commit_times = {run: commit_times[run] for run in self.event_times["prefix"]}
        report = {
            "start": self.start_time,
            "time": time.time(),
            "duplicate_count": self.duplicate_count,
            "commit_times": commit_times,
            "bucket_watchers": self.options.bucket_watchers,
            "prefixes": [watcher.prefix for watcher in self.watchers if watcher.prefix],
            "exit_codes": [process.returncode for process in processes if process.returncode is not None],
            "cpu_seconds": sum(usage.tick_count for usage in usages) / TICKS_PER_SECOND,
            "max_mib": max((usage.resident_mib for usage in usages), default=0),
            # The count of events, and the times of the first, the median and the last one.
            "events": {
                kind: {run: [len(times), times[0], times[len(times) // 2], times[-1]] for run, times in runs.items()}
                for kind, runs in self.event_times.items()
            },
        }
        path = self.machine.output_directory / f"watch-{self.options.label}.json.gz"
        path.with_suffix(".tmp").write_bytes(gzip.compress(json.dumps(report).encode(), 1))
        path.with_suffix(".tmp").rename(path)

    def stop_watchers(self) -> None:
        for watcher in self.watchers:
            watcher.process.terminate()
        for watcher in self.watchers:
            watcher.process.wait()


def run_watchers(machine: Machine, options: WatchOptions) -> None:
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    (machine.state_directory / f"watch-{options.label}.pid").write_text(f"{os.getpid()}\n")
    group = WatcherGroup(machine, options)
    group.start_watchers()
    save_time = 0.0
    while not stop_event.is_set() and time.time() < group.start_time + options.duration:
        now = group.read_events()
        if now > save_time + SAVE_INTERVAL_SECONDS:
            group.save_report()
            save_time = now
    group.save_report()
    group.stop_watchers()
