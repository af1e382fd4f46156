"""Measures the throughput of the network and the disks without cpstore."""

import os
import re
import subprocess
import time

from layout import get_listen_host, list_hosts
from machine import MIB, Machine


def generate_traffic(machine: Machine, operation: str, port: int) -> None:
    layout, concurrency = machine.layout, 4 * machine.client_count
    flags = f"""--json --workload large --data-fragments 8 --parity-fragments 3 --mix {operation}=1
        --warmup 4s --duration 8s --clients {concurrency} --concurrency {concurrency} --timeout 60s
        --generator-count {machine.client_count} --generator-index {machine.index}
        --collector {layout["client"][0]}:{port + 1}""".split()
    flags += ["--metadata", ",".join(f"{host}:{port}" for host in layout["metadata"])]
    flags += ["--storage", ",".join(f"{host}:{port}" for host in layout["storage"])]
    output = subprocess.run([machine.netfloor_path, "generate", *flags], capture_output=True, text=True, check=False)
    (machine.output_directory / f"floor-{operation}.txt").write_text(output.stdout + output.stderr)
    if machine.index == 0:
        figures = re.findall(r'"(?:mib_per_second|error_count)":[0-9.]+', output.stdout)[:2]
        print(operation, figures, output.stderr[-100:])


def measure_disk(machine: Machine) -> None:
    path, content, start_time = machine.data_directory / "floor", os.urandom(4 * MIB), time.time()
    with open(path, "wb", buffering=0) as floor_file:
        while time.time() < start_time + 2 and floor_file.tell() < 128 * len(content):
            floor_file.write(content)
            os.fdatasync(floor_file.fileno())
    rate = f"{path.stat().st_size / (time.time() - start_time) / 1e6:.0f} MB/s"
    (machine.output_directory / "floor-disk.txt").write_text(rate)
    print(rate)
    path.unlink()


def measure_floor(machine: Machine) -> None:
    port, all_hosts = machine.layout["base_port"] + 2, list_hosts(machine.layout)
    server = None
    if machine.role != "client":
        address, peer_address = f"{get_listen_host(machine.host)}:{port}", f"{machine.layout['metadata'][0]}:{port}"
        server = subprocess.Popen([machine.netfloor_path, "serve", "--listen", address, "--peer", peer_address])
    machine.wait_for_hosts(all_hosts)
    if machine.role == "client":
        for operation in ("put", "get"):
            generate_traffic(machine, operation, port)
    machine.wait_for_hosts(all_hosts)
    if server:
        server.terminate()
    if machine.role == "storage":
        measure_disk(machine)
