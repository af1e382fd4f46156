"""Reads the use of memory and CPU from /proc."""

import re
from pathlib import Path
from typing import NamedTuple

from machine import MIB

PAGE_BYTES = 4096
TICKS_PER_SECOND = 100


class ProcessUsage(NamedTuple):
    tick_count: int
    resident_mib: int


def read_available_mib() -> int:
    return int(re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0]) // 1024


def read_process_usage(pid: int) -> ProcessUsage:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return ProcessUsage(int(fields[13]) + int(fields[14]), int(fields[23]) * PAGE_BYTES // MIB)
