"""Appends a machine's counters to machine.jsonl every second, for two hours."""

import contextlib
import json
import shutil
import time
from pathlib import Path

from machine import MIB, Machine
from procfs import ProcessUsage, read_available_mib, read_process_usage

SAMPLE_COUNT = 7200


def read_server_usage(machine: Machine) -> ProcessUsage:
    """Return the CPU ticks of all servers of machine, and the largest resident set."""
    tick_count = max_resident_mib = 0
    with contextlib.suppress(OSError):
        supervisor_pid = (machine.state_directory / "supervisor_pid").read_text()
        for path in Path(f"/proc/{supervisor_pid}/task").glob("*/children"):
            for pid in path.read_text().split():
                usage = read_process_usage(int(pid))
                tick_count += usage.tick_count
                max_resident_mib = max(max_resident_mib, usage.resident_mib)
    return ProcessUsage(tick_count, max_resident_mib)


def read_sample(machine: Machine) -> dict[str, object]:
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")][1]
    server_usage = read_server_usage(machine)
    return {
        "time": round(time.time(), 2),
        # user, nice, system, idle, iowait, irq, softirq, steal
        "cpu": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
        "server_ticks": server_usage.tick_count,
        "server_mib": server_usage.resident_mib,
        "available_mib": read_available_mib(),
        "used_mib": shutil.disk_usage(machine.data_directory).used // MIB,
        # Writes, written sectors and busy milliseconds.
        "disks": {disk[2]: [int(disk[7]), int(disk[9]), int(disk[12])] for disk in disks if int(disk[7]) > 0},
        # Received bytes and packets, sent bytes and packets.
        "network": {
            row[0]: [int(row[index]) for index in (1, 2, 9, 10)] for row in interfaces if row[0] != "lo" and int(row[1])
        },
        # Accepted connections, open connections, sent and retransmitted segments.
        "tcp": [int(tcp[index]) for index in (6, 9, 11, 12)],
    }


def monitor_machine(machine: Machine) -> None:
    with open(machine.output_directory / "machine.jsonl", "a", buffering=1) as output_file:
        for _ in range(SAMPLE_COUNT):
            time.sleep(1 - time.time() % 1)
            print(json.dumps(read_sample(machine), separators=(",", ":")), file=output_file)
