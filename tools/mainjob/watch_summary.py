"""Summarizes the events that watchers have printed for the runs of a load."""

import collections
import datetime

from results import Record, Results, describe_values, get_median_start_time, get_publish_end_times


def print_delays(
    kind: str, reports: list[Record], runs: set[str], commit_times: dict[str, float], start_time: float
) -> None:
    expected_count = event_count = 0
    median_delays, last_delays, machine_seconds = [], [], []
    for report in reports:
        prefixes = set(report["prefixes"])
        watched_runs = runs if kind == "bucket" else {run for run in runs if run.split("/")[0] + "/" in prefixes}
        expected_count += len(watched_runs) * (report["bucket_watchers"] if kind == "bucket" else 1)
        last_times = []
        for run, (count, _, median_time, last_time) in report["events"][kind].items():
            if run in watched_runs and run in commit_times:
                event_count += count
                earliest_time = max(commit_times[run], report["start"])
                median_delays.append(median_time - earliest_time)
                last_delays.append(last_time - earliest_time)
                last_times.append(last_time)
        if last_times:
            machine_seconds.append(max(last_times) - start_time)
    print(
        f"  {kind} watchers: {event_count} of {expected_count} events; "
        f"machines finished: {describe_values(machine_seconds, (0.5, 0.9, 1))}"
    )
    print(
        f"    delay of a machine's median watcher: {describe_values(median_delays)}; "
        f"of its last: {describe_values(last_delays)}"
    )


def summarize_watchers(results: Results, name: str, label: str) -> None:
    reports, records = results.read_watch_reports(name), results.read_records(label)
    start_time = get_median_start_time(records)
    runs = {run_path.split("/", 1)[1] for run_path in get_publish_end_times(records)}
    commit_times = {
        run: datetime.datetime.fromisoformat(text).timestamp()
        for report in reports
        for run, text in report["commit_times"].items()
    }
    exit_codes = collections.Counter(code for report in reports for code in report["exit_codes"])
    print(
        f"== {name} for {label}: {len(runs)} runs; watchers that exited {dict(exit_codes)}, "
        f"duplicates {sum(report['duplicate_count'] for report in reports)}, "
        f"CPU {sum(report['cpu_seconds'] for report in reports):.0f} s, "
        f"max {max(report['max_mib'] for report in reports)} MiB, "
        f"saved at {min(report['time'] for report in reports) - start_time:.0f} s"
    )
    for kind in ("bucket", "prefix"):
        print_delays(kind, reports, runs, commit_times, start_time)
