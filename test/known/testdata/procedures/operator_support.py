"""Adds per-process wall clocks and a private network namespace to recovery_cluster. Needs root and x86-64.

A clock offset is a copy-on-write change of one child's vDSO, so it affects neither the machine nor another process.
The program is unchanged, and its monotonic clock stays right.
"""

import base64
import ctypes
import hashlib
import os
import re
import struct
import subprocess
import sys
import time
from pathlib import Path

import cluster
import recovery_cluster as harness

HOUR_SECONDS = 3600
DAY_SECONDS = 24 * HOUR_SECONDS
PTRACE_TRACEME, PTRACE_DETACH = 0, 17
# clock_gettime by system call; if the clock ID is CLOCK_REALTIME, add the 8 bytes at OFFSET_POSITION to tv_sec.
STUB_CODE = bytes.fromhex("b8e4000000 0f05 85ff 750a 488b0d0e000000 48010e c3")
OFFSET_POSITION, STUB_SIZE = 32, 64
libc = ctypes.CDLL(None, use_errno=True)
clock_offsets: dict[str, int] = {}
node_binaries: dict[str, str] = {}


def find_vdso(process_id: int) -> tuple[int, int]:
    match = re.search(r"(\w+)-(\w+) r-xp .*\[vdso\]", Path(f"/proc/{process_id}/maps").read_text())
    assert match, "the process has no vDSO"
    return int(match[1], 16), int(match[2], 16)


def find_symbol(image: bytes, name: bytes) -> int:
    table_offset, section_count = struct.unpack_from("<Q", image, 40)[0], struct.unpack_from("<H", image, 60)[0]
    sections = [struct.unpack_from("<IIQQQQII", image, table_offset + 64 * index) for index in range(section_count)]
    symbols = next(section for section in sections if section[1] == 11)
    for position in range(symbols[4], symbols[4] + symbols[5], 24):
        name_offset, _, _, _, value = struct.unpack_from("<IBBHQ", image, position)
        if image.startswith(name + b"\0", sections[symbols[6]][4] + name_offset):
            return value
    raise RuntimeError(f"the vDSO has no symbol {name!r}")


def write_clock_offset(process_id: int, offset_seconds: int) -> None:
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        position = find_vdso(process_id)[1] - STUB_SIZE + OFFSET_POSITION
        os.pwrite(memory.fileno(), struct.pack("<q", offset_seconds), position)


def start_with_clock(command: list[str], offset_seconds: int, **options) -> subprocess.Popen:
    process = subprocess.Popen(command, preexec_fn=lambda: libc.ptrace(PTRACE_TRACEME, 0, None, None), **options)
    os.waitpid(process.pid, 0)
    start, end = find_vdso(process.pid)
    with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        image = os.pread(memory.fileno(), end - start, start)
        if any(image[-STUB_SIZE:]):
            raise RuntimeError(f"the last {STUB_SIZE} bytes of the vDSO are in use")
        entry = start + find_symbol(image, b"__vdso_clock_gettime")
        os.pwrite(memory.fileno(), STUB_CODE, end - STUB_SIZE)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", end - STUB_SIZE - entry - 5), entry)
    write_clock_offset(process.pid, offset_seconds)
    libc.ptrace(PTRACE_DETACH, process.pid, None, None)
    return process


def start_node(name: str, log_descriptor: int | None = None) -> None:
    command = [node_binaries.get(name, cluster.BINARY), "node", "--config", f"cluster/nodes/{name}.toml"]
    with open(f"{name}.log", "ab") as log_file:
        cluster.processes[name] = start_with_clock(command, clock_offsets.get(name, 0), stdout=log_file, stderr=log_file)


def enable_clock_offsets() -> None:
    cluster.start_node = start_node


def set_clock_offset(names: list[str], offset_seconds: int) -> None:
    """Step the clocks of the running nodes among names, and set those of their later starts."""
    for name in names:
        clock_offsets[name] = offset_seconds
        if name in cluster.processes and not cluster.has_exited(name):
            write_clock_offset(cluster.processes[name].pid, offset_seconds)


def enter_namespaces() -> None:
    """Execute the script again in private network and mount namespaces."""
    if "HAS_OPERATOR_NAMESPACES" not in os.environ:
        os.environ["HAS_OPERATOR_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    cluster.run_command("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text(f"{cluster.BASE_PORT}-{cluster.BASE_PORT + 49}")


def set_firewall_rules(*rules: str) -> None:
    """Replace the rules of the private network namespace."""
    if "HAS_OPERATOR_NAMESPACES" not in os.environ:
        raise RuntimeError("set_firewall_rules requires enter_namespaces")
    script = "table inet faults {}\ndelete table inet faults\ntable inet faults {\nchain output {\n"
    script += "type filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def set_expiry_rule(prefix: str, day_count: int) -> None:
    body = "<LifecycleConfiguration><Rule><Status>Enabled</Status>"
    body += f"<Filter><Prefix>{prefix}</Prefix></Filter><Expiration><Days>{day_count}</Days></Expiration>"
    encoded = (body + "</Rule></LifecycleConfiguration>").encode()
    headers = {"content-md5": base64.b64encode(hashlib.md5(encoded).digest()).decode()}
    response = cluster.send_request("PUT", "", {"lifecycle": ""}, encoded, headers)
    if response.status != 200:
        raise RuntimeError(f"PutBucketLifecycleConfiguration returned {response}")


ISOLATED_GROUP_ID = 4242


def interrupt_recover_by_partition(clock_offset_seconds: int, *arguments: str) -> None:
    """Run recover with arguments on the machine of storage-1, which is cut off when the command sends its map.

    That request is the first packet above 1,500 bytes. The machine stays cut off until set_firewall_rules().
    """
    cluster.stop_process("storage-1")
    with open("storage-1.log", "ab") as log_file:
        command = [cluster.BINARY, "node", "--config", "cluster/nodes/storage-1.toml"]
        cluster.processes["storage-1"] = subprocess.Popen(
            command, stdout=log_file, stderr=log_file, group=ISOLATED_GROUP_ID
        )
    time.sleep(3)
    port = harness.get_address("storage-1").split(":")[1]
    inbound_rule = f"meta skgid != {ISOLATED_GROUP_ID} tcp dport {port} drop"
    inbound_rule += f"\ntcp dport {port} accept\ntcp sport {port} accept"
    outbound_match = f"meta skgid {ISOLATED_GROUP_ID}"
    set_firewall_rules(inbound_rule, f"{outbound_match} meta length > 1500 drop")
    process = cluster.processes["recover"] = start_with_clock(
        harness.build_recover_command(*arguments), clock_offset_seconds,
        group=ISOLATED_GROUP_ID, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
    )
    output = process.communicate(timeout=90)[0]
    harness.log_step(f"recover exited with {process.returncode}: {output.strip()[:120]}")
    if "--accept-data-loss" in arguments and "distribute the cluster map" not in output:
        raise RuntimeError("recover did not fail at the installation of the map")
    # Reset the command's connections, so that the kernel retransmits nothing after the partition.
    cluster.run_command("ss", "--kill", "--tcp", "state", "fin-wait-1")
    set_firewall_rules(inbound_rule, f"{outbound_match} drop")
