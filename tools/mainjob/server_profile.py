"""Saves the metrics and the CPU profile of a machine's first server."""

import gzip
import re
import subprocess
import time

from machine import Machine

# The number of machines of each role that are profiled. The other metadata machines save only their metrics.
PROFILED_MACHINE_COUNT = 3


def request_path(machine: Machine, path: str) -> bytes:
    credentials = ":".join(
        re.findall(r"""(?:access|secret)_key = ["'](.*)["']""", machine.admin_config_path.read_text())
    )
    url = f"https://{machine.host}:{machine.layout['servers'][machine.host][0]['http_port']}{path}"
    command = ["curl", "--silent", "--noproxy", "*", "--max-time", "120", "--config", "-", url]
    command += ["--cacert", str(machine.admin_config_path.parent / "ca.pem")]
    return subprocess.run(command, input=f'user = "{credentials}"'.encode(), capture_output=True, check=False).stdout


def save_profile(machine: Machine, label: str, profile_seconds: int) -> None:
    is_profiled = machine.index < PROFILED_MACHINE_COUNT
    if machine.role == "storage" and not is_profiled:
        return
    directory = machine.output_directory
    (directory / f"{label}.before.gz").write_bytes(gzip.compress(request_path(machine, "/metrics")))
    if is_profiled:
        profile = request_path(machine, f"/debug/pprof/profile?seconds={profile_seconds}")
        (directory / f"{label}.pprof").write_bytes(profile)
    else:
        time.sleep(profile_seconds)
    (directory / f"{label}.after.gz").write_bytes(gzip.compress(request_path(machine, "/metrics")))
