"""Aborts multipart uploads while the link between one metadata server and one storage server is down. Needs root and nft.

Trigger: one failed link. No node is down, and puts and gets work.
Result: that storage server keeps the fragments of the shards that this metadata server leads. 'status' says healthy, and its
oldest_unconfirmed_age_seconds and unreclaimed_bytes are 0; only queued_delete_count shows them.
It showed in 5 of 5 runs with short timers, and in 1 of 1 with the defaults.
Cause: the fragments of a part are confirmed, so the disk no longer asks for their verdicts, which would use a tunnel. They depend
on the shard's delete queue, and Server.startDeletes (internal/metadata/deleter.go) skips a disk whose server the leader cannot
reach directly. The leader neither relays the deletes nor hands over. The only other path is the digest pass
(internal/storage/digest_pass.go), which covers fragments from an age of 20 minutes on, and pauses for repair_delay.
With CONTROL=1 the link works. The script divides stage_timeout, read_lease, repair_delay and the 15 minutes by 10.
With DEFAULT_TIMERS=1 it keeps the defaults, and waits for 15 minutes.
"""

import json
import os
import subprocess
import sys
import time

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"
TIMER_SECONDS = 300 if os.environ.get("DEFAULT_TIMERS") == "1" else 30
LIMIT_SECONDS = 3 * TIMER_SECONDS
STORAGE_NAMES = [f"storage-{index}" for index in range(1, 9)]
PORTS = {name: port for port, name in enumerate(["gateway-1", "metadata-1", "metadata-2", "metadata-3", *STORAGE_NAMES], cluster.BASE_PORT)}
UPLOAD_COUNT = 36
TOLERANCE_MIB = 4


def start_node_in_group(name, _log_descriptor=None):
    """nftables recognizes the connections that a node opens by its group ID."""
    with open(f"{name}.log", "ab") as log_file:
        command = [cluster.BINARY, "node", "--config", f"cluster/nodes/{name}.toml"]
        cluster.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file, group=PORTS[name])


def cut_link(first_name, second_name):
    rules = "".join(f"meta skgid {PORTS[source]} tcp dport {PORTS[target]} drop\n" for source, target in ((first_name, second_name), (second_name, first_name)))
    script = f"table inet faults {{ chain output {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def measure_used_mib():
    return [int(subprocess.run(["du", "-sm", f"data/{name}"], capture_output=True).stdout.split()[0]) for name in STORAGE_NAMES]


def start_upload(index):
    upload_id = cluster.create_upload(f"aborted/{index}")
    if not cluster.upload_part(f"aborted/{index}", upload_id, 1, bytes(8 * cluster.MIB)):
        raise RuntimeError(f"the part of upload {index} was refused")
    return upload_id


def run_scenario():
    cluster.run_command("ip", "link", "set", "lo", "up")
    cluster.start_node = start_node_in_group
    cluster.start_cluster([{}] * len(STORAGE_NAMES), read_lease=f"{TIMER_SECONDS}s", stage_timeout=f"{TIMER_SECONDS}s", repair_delay=f"{2 * TIMER_SECONDS}s")
    baseline_mib = measure_used_mib()
    upload_ids = cluster.map_concurrently(start_upload, range(UPLOAD_COUNT), 4)
    # The storage servers confirm the fragments of the parts meanwhile.
    time.sleep(5 + TIMER_SECONDS / 15)
    print("MiB of each storage server with the parts:", measure_used_mib())
    if not IS_CONTROL:
        cut_link("metadata-1", "storage-1")
    for index, upload_id in enumerate(upload_ids):
        if cluster.send_request("DELETE", f"aborted/{index}", {"uploadId": upload_id}).status != 204:
            raise RuntimeError(f"the abort of upload {index} failed")
    start_time = time.monotonic()

    def list_excess_mib():
        return [used - baseline for used, baseline in zip(measure_used_mib(), baseline_mib, strict=False)]

    cluster.wait_until(lambda: max(list_excess_mib()) <= TOLERANCE_MIB, LIMIT_SECONDS, 3)
    excess_mib, status = list_excess_mib(), cluster.get_status()
    print(f"MiB of aborted parts on each storage server after {time.monotonic() - start_time:.0f} s:", excess_mib)
    print("status:", json.dumps({name: status[name] for name in ("verdict", "down_node_count", "leaderless_shard_count", "reclamation")}))
    cluster.check_condition("MiB that a storage server still holds", max(excess_mib) <= TOLERANCE_MIB, f"<= {TOLERANCE_MIB}", max(excess_mib))


if "HAS_NETWORK_NAMESPACE" not in os.environ:
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
cluster.run_test(run_scenario)
