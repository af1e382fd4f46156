"""`download` of a healthy run exits with 6 over a link of 20 Mbit/s. Needs root, unshare, ip, tc and nft.

Trigger: eight files of 24 MiB, and a queue of 100 ms. CONTROL=1 passes --concurrency 1.
Result: "read fragments: timed out after 30s", although the link delivers bytes throughout. It showed in every run, after 72 to 96
  s.
Cause: not isolated. The timeout of a stripe (internal/stripe/stripeio/read.go) ignores its progress, and minWindowBytes
  (internal/client/objectio/transfer_window.go) keeps 10 s of this link in flight, without the hedges.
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
from cluster import MIB

RATE_MBIT = 20


def limit_downlink():
    """Limit the traffic from the storage servers, with a queue of 100 ms."""
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:10 htb rate {RATE_MBIT}mbit quantum 1514",
        f"qdisc add dev lo parent 1:10 bfifo limit {RATE_MBIT * 12500}",
    ]
    for name in support.list_nodes("storage"):
        port = support.nodes[name]["address"].split(":")[1]
        commands.append(f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff match ip tos 0x20 0xff flowid 1:10")
    for command in commands:
        cluster.run_command("tc", *command.split())
    # Only the client's connections cross the link, not those between the servers.
    rules = """
        add table ip link
        add set ip link client_ports { type inet_service; flags dynamic; }
        add chain ip link output { type filter hook output priority 0; }
        add rule ip link output meta skgid 4242 add @client_ports { tcp sport }
        add rule ip link output tcp dport @client_ports ip dscp set cs1
    """
    cluster.subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_scenario():
    cluster.run_command("ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "6000")
    scenario.start_default_cluster()
    support.write_run("source", [24 * MIB] * 8)
    support.require_cli("publish", "source", f"{cluster.BUCKET}/42")
    limit_downlink()
    flags = ["--concurrency", "1"] if support.IS_CONTROL else []
    start_time = time.monotonic()
    scenario.start_cli("download", "download", f"{cluster.BUCKET}/42", "output", *flags, group=4242)
    exit_code = scenario.wait_for_exit("download", 200)
    statistics = cluster.subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], capture_output=True, text=True).stdout
    support.log_step(f"the link: {cluster.re.search('Sent.*', statistics)[0]}")
    cluster.check_value(f"exit code of download at {RATE_MBIT} Mbit/s, after {time.monotonic() - start_time:.0f} s", exit_code, 0)


cluster.run_test(run_scenario)
