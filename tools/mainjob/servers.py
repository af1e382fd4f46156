"""Starts a machine's background processes. The file daemon_pids in the state directory lists them."""

import subprocess

from machine import Machine


def start_daemon(machine: Machine, command: list[str], log_name: str) -> int:
    """Return the process ID."""
    with open(machine.output_directory / log_name, "ab") as log_file:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
    with open(machine.state_directory / "daemon_pids", "a") as pid_file:
        print(process.pid, file=pid_file)
    return process.pid


def start_servers(machine: Machine) -> None:
    node_directory = machine.state_directory / "cluster/nodes"
    node_directory.mkdir(parents=True, exist_ok=True)
    for server in machine.layout["servers"].get(machine.host, []):
        text = (machine.configuration_directory / f"cluster/nodes/{server['name']}.toml").read_text()
        path = node_directory / f"{server['name']}.toml"
        path.write_text(text.replace("/DATA_DIRECTORY", str(machine.data_directory)))
        path.chmod(0o600)
    if machine.role != "client":
        command = [str(machine.cpstore_path), "start", str(node_directory.parent)]
        command += ["--machine", f"{machine.role}-{machine.index}", "--log-dir", str(machine.state_directory / "logs")]
        supervisor_pid = start_daemon(machine, command, "start.log")
        (machine.state_directory / "supervisor_pid").write_text(str(supervisor_pid))
