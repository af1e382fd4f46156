"""Summarizes the commands of a load or an audit."""

import collections
import re

from results import (
    Record,
    Results,
    describe_values,
    get_median_start_time,
    get_percentile,
    get_publish_end_times,
    select_records,
)
from usage_summary import compute_usage, print_usage

TIMED_OPERATIONS = ("publish", "download", "mount_read", "remove")
COUNTED_OPERATIONS = ("compare", "check", "VIOLATION", "out_of_memory")


def print_exit_codes(operation: str, records: list[Record], start_time: float) -> None:
    """Also print the six most frequent failures. Messages that differ only in names and numbers count as one."""
    exit_codes = collections.Counter(
        "terminated" if record.get("was_terminated") else record["exit_code"] for record in records
    )
    delayed_count = sum("was_delayed_for_memory" in record for record in records)
    print(f"  {operation}: exit codes {dict(exit_codes)}; delayed for memory {delayed_count}")
    failures = collections.defaultdict(list)
    for record in records:
        if record["exit_code"] != 0 and not record.get("was_terminated"):
            pattern = re.sub(r'"[^"]*"|[0-9a-f-]{20,}|\d+', "", record.get("message", ""))[-90:]
            failures[record["exit_code"], pattern].append(record)
    for (exit_code, _), group in sorted(failures.items(), key=lambda item: -len(item[1]))[:6]:
        end_times = [record["end"] - start_time for record in group]
        interval = f"{min(end_times):.0f}-{max(end_times):.0f} s"
        print(f"    {len(group)} x exit {exit_code} at {interval}: {group[0].get('message', group[0])!r:.520}")


def compute_durations(records: list[Record], start_time: float, publish_end_times: dict[str, float]) -> list[Record]:
    """Return the successful records with the field "seconds". It counts from the first try, but for a read at the
    earliest from the end of the run's publish."""
    first_start_times: dict[tuple[str, str], float] = {}
    for record in records:
        first_start_times.setdefault((record["host"], record["run"]), record["start"])
    successes = []
    for record in records:
        if record["exit_code"] == 0:
            begin_time = max(first_start_times[record["host"], record["run"]], start_time)
            if record["operation"] in ("download", "mount_read"):
                begin_time = max(begin_time, publish_end_times.get(record["run"], 0))
            successes.append(record | {"seconds": record["end"] - begin_time})
    return successes


def print_shapes(successes: list[Record]) -> None:
    groups = collections.defaultdict(list)
    for record in successes:
        groups[record["shape"], record.get("mode", "")].append(record)
    for key, group in sorted(groups.items()):
        cpu_seconds = get_percentile([record["user"] + record["system"] for record in group], 0.5)
        seconds = describe_values([record["seconds"] for record in group], (0.5, 1))
        max_mib = max(record["mib"] for record in group)
        print(f"      {key} n={len(group)} {seconds} CPU {cpu_seconds:.2f} s, max {max_mib} MiB")


def print_slow_machine(results: Results, host: str, successes: list[Record], start_time: float) -> None:
    host_records = [record for record in successes if record["host"] == host]
    last = max(host_records, key=lambda record: record["end"])
    usage = compute_usage(results.samples[host], start_time, last["end"])
    cpu_seconds = sum(record["user"] + record["system"] for record in host_records)
    print(
        f"    last: {host} at {max(0, last['end'] - start_time):.1f} s, "
        f"{last['shape']} {last.get('mode', '')} try {last['try_index']}, "
        f"busy {usage.get('busy%', 0):.0f}%, steal {usage.get('steal%', 0):.0f}%, CPU {cpu_seconds:.0f} s"
    )


def print_durations(results: Results, records: list[Record], successes: list[Record], start_time: float) -> None:
    machine_seconds: dict[str, float] = collections.defaultdict(float)
    for record in successes:
        machine_seconds[record["host"]] = max(machine_seconds[record["host"]], record["end"] - start_time)
    print(f"    machines finished: {describe_values(machine_seconds.values(), (0.5, 0.9, 1))}")
    print(f"    single runs: {describe_values([record['seconds'] for record in successes])}")
    user_seconds, system_seconds = (sum(record[name] for record in records) for name in ("user", "system"))
    print(f"    client CPU s: user {user_seconds:.0f}, system {system_seconds:.0f}")
    print_shapes(successes)
    print_usage(results, start_time, start_time + get_percentile(machine_seconds.values(), 0.9))
    for host in sorted(machine_seconds, key=lambda host: machine_seconds[host])[-3:]:
        print_slow_machine(results, host, successes, start_time)


def summarize_load(results: Results, label: str) -> None:
    records = results.read_records(label)
    start_time = get_median_start_time(records)
    print(f"== {label}: starts at {start_time:.1f}")
    for operation in TIMED_OPERATIONS + COUNTED_OPERATIONS:
        selected = select_records(records, operation)
        if selected:
            print_exit_codes(operation, selected, start_time)
        if operation in TIMED_OPERATIONS:
            successes = compute_durations(selected, start_time, get_publish_end_times(records))
            if successes:
                print_durations(results, selected, successes, start_time)
    counts = collections.Counter(
        (record["state"]["publish"], record["state"]["remove"], record["download_exit_code"])
        for record in select_records(records, "audited")
    )
    if counts:
        print(f"  audited (publish, remove, exit code of download): {dict(counts)}")
