"""After a partition heals, the replaced generation answers new clients that reach every server (REC-6, P1, P3).

Two metadata servers are cut off and taken for lost. The operator recovers, and a manifest is overwritten. The partition
then heals while pipelines run `cpstore get` and `cpstore put`. No client is ever isolated with the old majority.
CONTROL=1 restarts the two servers before the partition heals.
"""

import collections
import subprocess
import time
from pathlib import Path

import cluster
import operator_support as support
import recovery_cluster as harness

ISOLATED_NAMES = ["metadata-2", "metadata-3"]
GROUP_ID = support.ISOLATED_GROUP_ID


def start_node(name: str, log_descriptor: int | None = None) -> None:
    command = [cluster.BINARY, "node", "--config", f"cluster/nodes/{name}.toml"]
    group_id = GROUP_ID if name in ISOLATED_NAMES else None
    with open(f"{name}.log", "ab") as log_file:
        cluster.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=group_id)


def list_ports(names: list[str]) -> str:
    return "{ " + ", ".join(harness.get_address(name).split(":")[1] for name in names) + " }"


def run_scenario() -> None:
    cluster.start_node = start_node
    harness.start_cluster(storage_count=6, shard_count=2)
    for text in ["old", "new"]:
        Path(text).write_text(text)
    Path("content").write_bytes(cluster.generate_content("content", 100 * cluster.KIB))
    harness.require_cli("put", "old", "runs/latest")
    time.sleep(3)
    other_names = [name for name in harness.node_names if name not in ISOLATED_NAMES]
    support.set_firewall_rules(
        f"meta skgid {GROUP_ID} tcp dport {list_ports(other_names)} drop",
        f"meta skgid != {GROUP_ID} tcp dport {list_ports(ISOLATED_NAMES)} drop",
    )
    time.sleep(5)
    harness.require_recover()
    harness.require_cli("put", "new", "runs/latest")
    if harness.IS_CONTROL:
        harness.kill_nodes(ISOLATED_NAMES)
        harness.start_nodes(ISOLATED_NAMES)
    support.set_firewall_rules()

    start_time = time.monotonic()
    reads: collections.Counter[object] = collections.Counter()
    acknowledged_keys, stale_times = [], []

    def run_pipeline(index: int) -> None:
        while (elapsed_seconds := time.monotonic() - start_time) < 10:
            key = f"result/{index}-{elapsed_seconds:.3f}"
            if index % 2 and cluster.run_cli("put", "content", f"runs/{key}").returncode == 0:
                acknowledged_keys.append(key)
            elif not index % 2:
                reads[text := cluster.run_cli("get", "runs/latest", "-").stdout] += 1
                stale_times.extend([round(elapsed_seconds, 1)] * (text == "old"))
            time.sleep(0.1)

    cluster.map_concurrently(run_pipeline, range(4), 4)
    cluster.check_health("after the partition", 90)
    cluster.check_value(f"stale reads of {reads.total()} (last at {stale_times[-1:]} s)", reads["old"], 0)
    lost_keys = set(acknowledged_keys) - set(cluster.list_keys())
    cluster.check_value(f"missing objects of {len(acknowledged_keys)} acknowledged puts", len(lost_keys), 0)


support.enter_namespaces()
cluster.run_test(run_scenario)
