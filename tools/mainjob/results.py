"""Reads the output directories that have been collected from the machines."""

import gzip
import json
from collections.abc import Collection
from pathlib import Path
from typing import Any

from layout import list_hosts, read_layout

# A line of LABEL.jsonl or machine.jsonl, or the report of a machine's watchers.
Record = dict[str, Any]


def read_lines(path: Path) -> list[Record]:
    """Skip a line that a power loss or a running step has left incomplete."""
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")] if path.exists() else []


class Results:
    def __init__(self, directory: Path, layout_path: Path) -> None:
        self.directory = directory
        self.layout = read_layout(layout_path)
        self.samples = {host: read_lines(directory / host / "machine.jsonl") for host in list_hosts(self.layout)}

    def read_records(self, label: str) -> list[Record]:
        return [
            record | {"host": host}
            for host in self.layout["client"]
            for record in read_lines(self.directory / host / f"{label}.jsonl")
        ]

    def read_watch_reports(self, name: str) -> list[Record]:
        paths = [self.directory / host / f"{name}.json.gz" for host in self.layout["client"]]
        return [json.loads(gzip.decompress(path.read_bytes())) for path in paths if path.exists()]


def select_records(records: list[Record], operation: str) -> list[Record]:
    return [record for record in records if record["operation"] == operation]


def get_percentile(values: Collection[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else float("nan")


def describe_values(values: Collection[float], shares: tuple[float, ...] = (0.5, 0.9, 0.99, 1)) -> str:
    return " ".join(f"p{share * 100:g}={get_percentile(values, share):.2f}" for share in shares)


def get_median_start_time(records: list[Record]) -> float:
    return get_percentile([record["start"] for record in select_records(records, "load")], 0.5)


def get_publish_end_times(records: list[Record]) -> dict[str, float]:
    """Return the end of each acknowledged publish by the path of its run."""
    return {record["run"]: record["end"] for record in select_records(records, "publish") if record["exit_code"] == 0}
