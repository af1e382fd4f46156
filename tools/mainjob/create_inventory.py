#!/usr/bin/env python3
"""Writes the node files and layout.json of a cluster for run_machine.py.

Every storage host runs --servers-per-machine servers with one machine label, so a stripe has at most one fragment on
it.
"""

import argparse
import json
import subprocess
from pathlib import Path

from layout import ROLES, Layout, Server, get_listen_host


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--directory", required=True, type=Path, help="receives layout.json and cluster/")
    for role in ROLES:
        parser.add_argument(f"--{role}-hosts", required=True, type=lambda text: text.split(","))
    parser.add_argument("--servers-per-machine", type=int, default=5)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--setting", action="append", default=[], help="a line of the inventory's [settings]")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    lines = ["tls = true", "[settings]", *arguments.setting]
    servers: dict[str, list[Server]] = {}
    for role, hosts, server_count in [
        ("metadata", arguments.metadata_hosts, 1),
        ("storage", arguments.storage_hosts, arguments.servers_per_machine),
    ]:
        for host_index, host in enumerate(hosts):
            for server_index in range(server_count):
                name = f"{role}-{host_index}-{server_index}"
                port = arguments.base_port + 10 + 2 * server_index
                servers.setdefault(host, []).append({"name": name, "http_port": port + 1})
                lines += ["[[node]]", f'name = "{name}"', f'role = "{role}"', f'machine = "{role}-{host_index}"']
                lines += [f'address = "{host}:{port}"', f'listen_address = "{get_listen_host(host)}:{port}"']
                lines += [f'http_address = "{host}:{port + 1}"', f'data_directory = "/DATA_DIRECTORY/{name}"']
    arguments.directory.mkdir(parents=True, exist_ok=True)
    inventory_path = arguments.directory / "inventory.toml"
    inventory_path.write_text("\n".join(lines) + "\n")
    command = [arguments.binary, "init", inventory_path, arguments.directory / "cluster"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    layout: Layout = {
        "client": arguments.client_hosts,
        "metadata": arguments.metadata_hosts,
        "storage": arguments.storage_hosts,
        "servers": servers,
        "base_port": arguments.base_port,
    }
    (arguments.directory / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
