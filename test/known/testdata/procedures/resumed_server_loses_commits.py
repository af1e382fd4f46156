"""A paused metadata server that resumes after a copy of it has run loses commits (the documented boundary of CORE-4).

metadata-2 hangs, and a copy of its directory takes over its address, as in the failover of a virtual machine. While
metadata-3 is down, the copy and metadata-1 commit puts. Both then stop, the original resumes, and metadata-3 starts.
CONTROL=1 restarts the original in place of resuming it.
"""

import signal
import subprocess
import time
from pathlib import Path

import cluster
import operator_support as support
import recovery_cluster as harness


def run_scenario() -> None:
    harness.start_cluster(storage_count=6, shard_count=2)
    objects = cluster.put_objects("old", 10, 100 * cluster.KIB)
    time.sleep(3)
    cluster.processes["metadata-2"].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    port, copy_port = harness.get_address("metadata-2").split(":")[1], cluster.BASE_PORT + 40
    cluster.run_command("cp", "-a", "data/metadata-2", "data/copy")
    configuration = Path("cluster/nodes/metadata-2.toml").read_text().replace("data/metadata-2", "data/copy")
    Path("cluster/nodes/copy.toml").write_text(f'listen_address = "127.0.0.1:{copy_port}"\n{configuration}')
    script = "table ip failover {\nchain output {\ntype nat hook output priority -100;\n"
    script += f"tcp dport {port} redirect to :{copy_port}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    cluster.run_command("ss", "--kill", "--tcp", "state", "established", f"dport = :{port}")
    support.set_firewall_rules(f"tcp dport {port} reject with tcp reset")
    cluster.start_node("copy")
    time.sleep(5)
    cluster.check_health("with the copy", 60)
    harness.kill_nodes(["metadata-3"])
    time.sleep(3)
    objects |= cluster.put_objects("new", 20, 100 * cluster.KIB)
    time.sleep(5)

    harness.kill_nodes(["copy", "metadata-1"])
    cluster.run_command("nft", "delete", "table", "ip", "failover")
    support.set_firewall_rules()
    if harness.IS_CONTROL:
        cluster.restart_node("metadata-2", signal.SIGKILL)
    else:
        cluster.processes["metadata-2"].send_signal(signal.SIGCONT)
    harness.start_nodes(["metadata-3"])
    time.sleep(15)
    harness.start_nodes(["metadata-1"])
    time.sleep(10)
    cluster.check_objects("with all three servers up", objects)
    print(harness.summarize_status())


support.enter_namespaces()
cluster.run_test(run_scenario)
