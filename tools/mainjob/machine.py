"""One machine of the layout: its role, its directories and the commands that it runs."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

from layout import Layout, Role

BUCKET = "runs"
MIB = 1 << 20


@dataclass(frozen=True)
class Machine:
    host: str
    role: Role
    layout: Layout
    programs_directory: Path
    configuration_directory: Path
    data_directory: Path
    state_directory: Path
    scratch_directory: Path
    output_directory: Path

    @property
    def index(self) -> int:
        """The index of host among the hosts of its role."""
        return self.layout[self.role].index(self.host)

    @property
    def client_count(self) -> int:
        return len(self.layout["client"])

    @property
    def cpstore_path(self) -> Path:
        return self.programs_directory / "cpstore"

    @property
    def netfloor_path(self) -> Path:
        return self.programs_directory / "netfloor"

    @property
    def admin_config_path(self) -> Path:
        return self.configuration_directory / "cluster/client.toml"

    def build_command(self, grant: str, slot: int, *arguments: str | Path) -> list[str]:
        """Return a cpstore command with an access key of grant (read, create or write), which slot selects."""
        paths = sorted(self.state_directory.glob(f"{grant}-*.toml"))
        return [str(self.cpstore_path), "--config", str(paths[slot % len(paths)]), *map(str, arguments)]

    def wait_for_hosts(self, hosts: list[str], port_offset: int = 0) -> None:
        """Block until every one of hosts has called this with the same arguments."""
        command = [str(self.netfloor_path), "barrier", "--count", str(len(hosts)), "--timeout", "150s"]
        collector = f"{hosts[0]}:{self.layout['base_port'] + port_offset}"
        subprocess.run([*command, "--collector", collector, "--index", str(hosts.index(self.host))], check=True)


def format_publisher_prefix(machine_index: int, slot: int) -> str:
    return f"seq-{machine_index:03}-{slot:03}/"
