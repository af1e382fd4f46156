"""Starts a cluster with default timers in private network and mount namespaces, and injects link faults. Needs root and nft.

Each node runs with its own group ID, by which nftables recognizes the connections that it opens.
"""

import collections
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"
# nodes maps each name to its inventory keys, and ports to its port.
nodes: dict[str, dict] = {}
ports: dict[str, int] = {}


def add_node(name, **inventory_keys):
    ports[name] = cluster.BASE_PORT + len(ports)
    nodes[name] = {"role": name.split("-")[0], "address": f"127.0.0.1:{ports[name]}"}
    nodes[name] |= {"data_directory": os.path.abspath(f"data/{name}/cpstore"), **inventory_keys}


def add_nodes(role, node_count):
    for index in range(node_count):
        add_node(f"{role}-{index + 1}")


def list_nodes(role):
    return [name for name in nodes if name.startswith(role)]


def start_node(name):
    command = [cluster.BINARY, "node", "--config", f"cluster/nodes/{name}.toml"]
    with open(f"{name}.log", "ab") as log_file:
        cluster.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=ports[name])


def apply_inventory():
    lines = ["[settings]", *(f"{key} = {json.dumps(value)}" for key, value in cluster.settings.items())]
    for name, inventory_keys in nodes.items():
        lines += ["[[node]]", f'name = "{name}"', *(f"{key} = {json.dumps(value)}" for key, value in inventory_keys.items())]
    Path("inventory.toml").write_text("\n".join(lines) + "\n")
    cluster.run_command(cluster.BINARY, "init", "inventory.toml", "cluster")


def start_cluster(**settings):
    cluster.settings |= {"read_lease": "5m", "stage_timeout": "5m", "repair_delay": "10m", **settings}
    apply_inventory()
    for name in nodes:
        start_node(name)
    require_condition("the cluster starts", lambda: cluster.wait_for_health(30) and len(cluster.get_status()["nodes"]) == len(nodes), 60)
    cluster.run_command(*cluster.CLI, "bucket", "create", cluster.BUCKET)


def require_condition(description, predicate, timeout_seconds):
    if not cluster.wait_until(predicate, timeout_seconds):
        raise RuntimeError(f"not within {timeout_seconds} s: {description}")


def drop_connections(name_pairs):
    """For each (source, target) of name_pairs, drop the packets of the connections that source opens to target."""
    rules = "".join(f"meta skgid {ports[source]} tcp dport {ports[target]} drop\n" for source, target in name_pairs)
    script = f"flush ruleset\ntable inet faults {{ chain output {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def kill_nodes(names):
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)


def count_results(build_arguments, key_count, timeout_seconds):
    """Run one command for each key, print one error, and return the number of commands by exit code."""

    def run_for_key(index):
        return cluster.run_cli(*build_arguments(f"{cluster.BUCKET}/key-{index}"), "--request-timeout", f"{timeout_seconds}s")

    results = cluster.map_concurrently(run_for_key, range(key_count), key_count)
    for result in [result for result in results if result.returncode != 0][:1]:
        print(result.stderr.strip()[:600])
    return dict(collections.Counter(result.returncode for result in results))


def put_keys(key_count, size=1000, timeout_seconds=15):
    Path("content").write_bytes(os.urandom(size))
    return count_results(lambda path: ["put", "content", path], key_count, timeout_seconds)


def get_keys(key_count, timeout_seconds=15):
    return count_results(lambda path: ["get", path, os.devnull], key_count, timeout_seconds)


def print_status():
    text = cluster.run_cli("status").stdout
    print(text.split("NODE")[0].strip(), *re.findall(r"^(?:witnesses|survives):.*(?:\n +.*)*", text, re.MULTILINE), sep="\n", flush=True)


def run_test(scenario):
    if "HAS_NAMESPACES" not in os.environ:
        os.environ["HAS_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    cluster.run_command("ip", "link", "set", "lo", "up")
    cluster.run_test(scenario)
