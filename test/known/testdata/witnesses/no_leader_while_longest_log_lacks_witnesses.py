"""Shards stay without a leader although a majority of their voters is up and connected. Needs root, unshare, ip and nft.

Trigger: metadata-3 crashes when only metadata-1 has its last entries, and metadata-1 cannot reach the storage servers. CONTROL=1
  omits that partition.
Result: the shards that metadata-3 led have no leader, and their gets fail until the partition ends. It showed in every run.
Cause: an election without all voters needs the witnesses (internal/metadata/multiraft/election.go), which metadata-1 cannot
  reach. It refuses its vote to metadata-2, whose log is shorter.
"""

import os
import sys
import time

if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

import cluster
import procedure_support as support
import scenario_support as scenario

GROUP_IDS = {"metadata-1": 4241, "metadata-2": 4242, "metadata-3": 4243}
STORAGE_GROUP_ID = 4250


def run_nft(script):
    cluster.subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def get_port(name):
    return support.nodes[name]["address"].split(":")[1]


def start_process(name, command):
    """Give the servers group IDs, by which the firewall identifies their connections."""
    group_id = GROUP_IDS.get(name, STORAGE_GROUP_ID if name.startswith("storage") else None)
    with open(f"{name}.log", "ab") as log_file:
        cluster.processes[name] = cluster.subprocess.Popen(command, stdout=log_file, stderr=log_file, group=group_id)


def count_failed_gets(keys):
    def get_key(key):
        return support.run_cli("get", f"{cluster.BUCKET}/{key}", "-", "--request-timeout", "15s").returncode
    return sum(exit_code != 0 for exit_code in cluster.map_concurrently(get_key, keys, len(keys)))


def run_scenario():
    cluster.run_command("ip", "link", "set", "lo", "up")
    support.start_process = start_process
    scenario.start_default_cluster(storage_count=8)
    keys = [f"saved/{index}" for index in range(24)]
    for key in keys:
        cluster.send_request("PUT", key, body=b"saved")
    run_nft("add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n")

    # For 0.1 s before its crash, metadata-3 reaches only metadata-1, as if it had died between two sends.
    stop_event = cluster.threading.Event()
    def put_keys(thread_index):
        for index in range(5000):
            if stop_event.is_set():
                return
            cluster.send_request("PUT", f"load/{thread_index}-{index}", body=b"load")
    for thread_index in range(16):
        cluster.threading.Thread(target=put_keys, args=(thread_index,), daemon=True).start()
    time.sleep(1)
    rules = [f"meta skgid 4243 tcp dport {get_port('metadata-2')} drop", f"meta skgid 4242 tcp dport {get_port('metadata-3')} drop"]
    if not support.IS_CONTROL:
        storage_ports = ", ".join(map(get_port, support.list_nodes("storage")))
        rules += [f"meta skgid 4241 tcp dport {{ {storage_ports} }} drop", f"meta skgid {STORAGE_GROUP_ID} tcp dport {get_port('metadata-1')} drop"]
    run_nft("".join(f"add rule ip faults output {rule}\n" for rule in rules))
    time.sleep(0.1)
    support.kill_nodes(["metadata-3"])
    stop_event.set()

    time.sleep(30)
    failed_count = count_failed_gets(keys)
    support.log_step(support.run_cli("status").stdout[:900])
    cluster.check_value(f"failed gets of {len(keys)}, 30 to 45 s after the faults", failed_count, 0)
    run_nft("flush chain ip faults output\n")
    time.sleep(5)
    support.log_step(f"{count_failed_gets(keys)} gets fail once metadata-1 reaches the witnesses")


cluster.run_test(run_scenario)
