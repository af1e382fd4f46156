#!/usr/bin/env python3
"""Performs one machine's part of a step of a load of whole runs. Run the same command on every machine.

Each publisher, consumer, watcher and removal is a process of the unchanged command line program. `diff -r` compares
every download with the source tree, which each client machine generates from the same seeds.
See docs/internals/benchmarking-a-fleet.md.
"""

import argparse
import dataclasses
import os
import resource
import sys
from pathlib import Path

from audit import audit_runs
from floor import measure_floor
from layout import ROLES, read_layout
from load import LoadOptions, run_load
from machine import Machine
from monitor import monitor_machine
from preparation import prepare_client
from server_profile import save_profile
from servers import start_daemon, start_servers
from watchers import WatchOptions, run_watchers


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="this machine's name in layout.json")
    for name in ("programs", "configuration", "data", "state", "scratch", "output"):
        parser.add_argument(f"--{name}-directory", required=True, type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("start", help="start this machine's servers and its monitor")
    commands.add_parser("monitor", help="record this machine's counters every second")
    commands.add_parser("floor", help="measure plain TCP for 8+3 puts and gets, and the storage machines' disks")
    prepare = commands.add_parser("prepare", help="create the source trees, the bucket and the access keys")
    prepare.add_argument("--keys-per-kind", type=int, default=10)
    watch = commands.add_parser("watch", help="run watchers until SIGTERM or --duration")
    watch.add_argument("label")
    watch.add_argument("--bucket-watchers", type=int, default=0, help="watchers of the whole bucket, on each machine")
    watch.add_argument("--prefix-watchers", type=int, default=0, help="watchers of one publisher, on each machine")
    watch.add_argument("--skip-existing", action="store_true")
    watch.add_argument("--duration", type=float, default=3600)
    load = commands.add_parser("load", help="publish, consume and remove runs")
    load.add_argument("label")
    load.add_argument("--publishers", type=int, default=20, help="on each machine")
    load.add_argument("--mix", default="small=10,medium=7,reads=2,tiles=1")
    load.add_argument("--rounds", type=int, default=1, help="runs of each publisher")
    load.add_argument(
        "--round-seconds", type=float, default=0, help="interval of a publisher's runs, at a random phase"
    )
    load.add_argument("--consumers", type=int, default=1, help="of each run, on other machines")
    load.add_argument("--consume-label", help="publish nothing, and consume the runs of this earlier load")
    load.add_argument("--until-every", type=int, default=0, help="every Nth publisher uses --until")
    load.add_argument("--mount-every", type=int, default=0, help="every Nth consumer reads through a mount")
    load.add_argument("--remove-labels", default="", help="comma-separated earlier loads, whose runs are removed")
    load.add_argument("--remove-seconds", type=float, default=0, help="spreads the starts of the removals")
    load.add_argument("--lead-seconds", type=float, default=5, help="from the consumers' start to the publishers'")
    load.add_argument("--deadline", type=float, default=180, help="seconds after which all commands are terminated")
    load.add_argument("--max-tries", type=int, default=10)
    load.add_argument("--profile-seconds", type=int, default=0)
    audit = commands.add_parser("audit", help="check every run that this machine has tried to publish")
    audit.add_argument("label")
    audit.add_argument("--concurrency", type=int, default=8)
    profile = commands.add_parser("profile", help="save the metrics and profiles of a server of this machine")
    profile.add_argument("label")
    profile.add_argument("--profile-seconds", type=int, default=10)
    return parser.parse_args()


def create_machine(arguments: argparse.Namespace) -> Machine | None:
    """Return None if the layout gives --host no role."""
    layout = read_layout(arguments.configuration_directory / "layout.json")
    role = next((role for role in ROLES if arguments.host in layout[role]), None)
    if role is None:
        return None
    directories = {name: value for name, value in vars(arguments).items() if name.endswith("_directory")}
    return Machine(host=arguments.host, role=role, layout=layout, **directories)


def configure_process(machine: Machine) -> None:
    for directory in (
        machine.data_directory,
        machine.state_directory,
        machine.scratch_directory,
        machine.output_directory,
    ):
        directory.mkdir(parents=True, exist_ok=True)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    os.environ["XDG_CACHE_HOME"] = str(machine.state_directory / "cache")


def run_step(machine: Machine, arguments: argparse.Namespace) -> None:
    is_client = machine.role == "client"
    match arguments.command:
        case "start":
            start_servers(machine)
            start_daemon(machine, [sys.executable, *sys.argv[:-1], "monitor"], "monitor.log")
        case "monitor":
            monitor_machine(machine)
        case "floor":
            measure_floor(machine)
        case "prepare" if is_client:
            prepare_client(machine, arguments.keys_per_kind)
        case "load" if is_client or arguments.profile_seconds:
            values = {field.name: getattr(arguments, field.name) for field in dataclasses.fields(LoadOptions)}
            parameters = {name: str(value) for name, value in vars(arguments).items()}
            run_load(machine, LoadOptions(**values), parameters)
        case "audit" if is_client:
            audit_runs(machine, arguments.label, arguments.concurrency)
        case "watch" if is_client:
            values = {field.name: getattr(arguments, field.name) for field in dataclasses.fields(WatchOptions)}
            run_watchers(machine, WatchOptions(**values))
        case "profile" if not is_client:
            save_profile(machine, arguments.label, arguments.profile_seconds)


def main() -> None:
    arguments = parse_arguments()
    machine = create_machine(arguments)
    if machine is not None:
        configure_process(machine)
        run_step(machine, arguments)


if __name__ == "__main__":
    main()
