"""The hosts of a cluster and their roles, as stored in layout.json."""

import json
from pathlib import Path
from typing import Literal, TypedDict

Role = Literal["client", "metadata", "storage"]
ROLES: tuple[Role, ...] = ("client", "metadata", "storage")


class Server(TypedDict):
    name: str
    http_port: int


class Layout(TypedDict):
    client: list[str]
    metadata: list[str]
    storage: list[str]
    servers: dict[str, list[Server]]
    # The barriers and netfloor use the first ten ports, and the servers the following ones.
    base_port: int


def read_layout(path: Path) -> Layout:
    layout: Layout = json.loads(path.read_text())
    return layout


def list_hosts(layout: Layout) -> list[str]:
    return [host for role in ROLES for host in layout[role]]


def get_listen_host(host: str) -> str:
    """Loopback hosts share one machine and its ports, so each listens only on its own address."""
    return host if host.startswith("127.") else "0.0.0.0"
