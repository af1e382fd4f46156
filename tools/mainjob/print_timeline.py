#!/usr/bin/env python3
"""Prints the commands of a load that have succeeded and failed in each interval, with the metadata machines' CPU use.

Usage: print_timeline.py RESULTS LAYOUT_JSON LABEL [INTERVAL_SECONDS]
"""

import collections
import sys
from pathlib import Path

from results import Record, Results, select_records
from usage_summary import count_cpu_ticks


def format_cpu_usage(samples: list[Record], start_time: float, interval_seconds: int) -> str:
    selected = [sample for sample in samples if 0 <= sample["time"] - start_time <= interval_seconds]
    if len(selected) < 2:
        return "  -  "
    ticks = count_cpu_ticks(selected[0], selected[-1])
    return f"{100 * ticks.busy // ticks.total:2}+{100 * ticks.steal // ticks.total:<2}"


def print_timeline(results: Results, label: str, interval_seconds: int) -> None:
    records = results.read_records(label)
    start_time = min(record["start"] for record in select_records(records, "load"))
    # The commands of each interval, by operation and success.
    counts: dict[int, collections.Counter[tuple[str, bool]]] = collections.defaultdict(collections.Counter)
    for record in records:
        if "exit_code" in record and not record.get("was_terminated"):
            index = int((record["end"] - start_time) // interval_seconds)
            counts[index][record["operation"], record["exit_code"] == 0] += 1
    print(f"start {start_time:.1f}; succeeded/failed; busy+steal % of each metadata machine")
    for index in range(max(counts) + 1):
        columns = [
            f"{operation} {counts[index][operation, True]:4}/{counts[index][operation, False]:<4}"
            for operation in ("publish", "download", "remove", "mount_read")
        ]
        usages = [
            format_cpu_usage(results.samples[host], start_time + index * interval_seconds, interval_seconds)
            for host in results.layout["metadata"]
        ]
        print(f"{index * interval_seconds:4} s", *columns, *usages)


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    interval_seconds = int(sys.argv[4]) if len(sys.argv) > 4 else 10
    print_timeline(Results(Path(sys.argv[1]), Path(sys.argv[2])), sys.argv[3], interval_seconds)


if __name__ == "__main__":
    main()
