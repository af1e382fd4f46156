"""Summarizes the machines' counters over an interval."""

from typing import NamedTuple

from layout import ROLES
from results import Record, Results, get_percentile


class CPUTicks(NamedTuple):
    total: int
    busy: int
    iowait: int
    steal: int


def count_cpu_ticks(first: Record, last: Record) -> CPUTicks:
    ticks = [after - before for before, after in zip(first["cpu"], last["cpu"], strict=True)]
    total, idle, iowait, steal = sum(ticks), ticks[3], ticks[4], ticks[7]
    return CPUTicks(total, total - idle - iowait - steal, iowait, steal)


def compute_usage(samples: list[Record], start_time: float, end_time: float) -> dict[str, float]:
    """The result is empty if the interval has fewer than two of samples."""
    selected = [sample for sample in samples if start_time - 0.5 <= sample["time"] <= end_time + 0.5]
    if len(selected) < 2:
        return {}
    first, last = selected[0], selected[-1]
    seconds = last["time"] - first["time"]
    ticks = count_cpu_ticks(first, last)

    def get_max_change(name: str, index: int) -> int:
        changes: list[int] = [
            last[name][key][index] - first[name][key][index] for key in first[name] if key in last[name]
        ]
        return max(changes, default=0)

    return {
        "busy%": 100 * ticks.busy / ticks.total,
        "server%": 100 * (last["server_ticks"] - first["server_ticks"]) / ticks.total,
        "iowait%": 100 * ticks.iowait / ticks.total,
        "steal%": 100 * ticks.steal / ticks.total,
        "in_MB/s": get_max_change("network", 0) / seconds / 1e6,
        "out_MB/s": get_max_change("network", 2) / seconds / 1e6,
        "disk_MB/s": get_max_change("disks", 1) * 512 / seconds / 1e6,
        "disk_busy%": get_max_change("disks", 2) / seconds / 10,
        "accepts/s": (last["tcp"][0] - first["tcp"][0]) / seconds,
        "connections": max(sample["tcp"][1] for sample in selected),
        "retransmit%": 100 * (last["tcp"][3] - first["tcp"][3]) / max(1, last["tcp"][2] - first["tcp"][2]),
        "server_MiB": max(sample["server_mib"] for sample in selected),
        "free_MiB": min(sample["available_mib"] for sample in selected),
        "used_MiB": last["used_mib"],
    }


def print_usage(results: Results, start_time: float, end_time: float) -> None:
    for role in ROLES:
        usages = [compute_usage(results.samples[host], start_time, end_time) for host in results.layout[role]]
        usages = [usage for usage in usages if usage]
        figures = []
        for name in usages[0] if usages else []:
            values = [usage[name] for usage in usages]
            worst = min(values) if name == "free_MiB" else max(values)
            figures.append(f"{name} {get_percentile(values, 0.5):.0f}/{worst:.0f}")
        print(f"    {role} (median/worst): {', '.join(figures)}")
