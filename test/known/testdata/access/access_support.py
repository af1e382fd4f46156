"""Helpers for the scripts on grants, the audit log and input files."""

import contextlib
import glob
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import cluster

IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_default_cluster():
    """Start a gateway, one metadata server and six storage servers, with the default timers."""
    cluster.start_cluster([{}] * 6, replica_count=1, read_lease="5m", stage_timeout="5m", repair_delay="10m")


def require_cli(*arguments):
    result = cluster.run_cli(*arguments)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def require_status(response, expected_status):
    if response.status != expected_status:
        raise RuntimeError(f"expected status {expected_status}, got {response.status}: {response.body[:300]!r}")
    return response


def create_access_key(name, *grants):
    """Return the name of the new key's configuration file."""
    require_cli("key", "create", name, *grants, "--output", f"{name}.toml")
    return f"{name}.toml"


@contextlib.contextmanager
def use_access_key(config_path):
    """Make cluster.send_request sign with the key in config_path."""
    previous_credentials = dict(cluster.credentials)
    cluster.credentials.update(re.findall(r"""(\w+_key) = ["'](.*)["']""", Path(config_path).read_text()))
    try:
        yield
    finally:
        cluster.credentials.update(previous_credentials)


def read_audit_records(stream):
    """Return the distinct records in the files STREAM-*.jsonl of all metadata servers, after their next sync."""
    time.sleep(1)
    paths = glob.glob(f"data/metadata-*/cpstore/audit/{stream}-*.jsonl")
    records = [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]
    return list({record["id"]: record for record in records}.values())


class TargetSite:
    """A second cluster, from `cpstore dev` on the 100 ports from BASE_PORT + 100 on, with the bucket cluster.BUCKET."""

    def __init__(self):
        command = [cluster.BINARY, "dev", "--dir", "target", "--base-port", str(cluster.BASE_PORT + 100)]
        command += ["--metadata-nodes", "1", "--storage-nodes", "6"]
        with open("target.log", "wb") as log_file:
            self.process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        cluster.cleanup_actions.append(self.stop_cluster)
        if not cluster.wait_until(lambda: re.search("^ready", Path("target.log").read_text(), re.MULTILINE), 90, 0.1):
            raise RuntimeError(f"the target did not start: {Path('target.log').read_text()}")
        self.gateway_address = json.loads(Path("target/cluster.json").read_text())["s3_endpoints"][0]
        self.require_cli("bucket", "create", cluster.BUCKET)

    def stop_cluster(self):
        self.process.send_signal(signal.SIGTERM)
        self.process.wait(60)

    def run_cli(self, *arguments):
        return cluster.run_cli("--config", "target/client.toml", *arguments)

    def require_cli(self, *arguments):
        return require_cli("--config", "target/client.toml", *arguments)

    def send_request(self, *arguments):
        """cluster.send_request for this cluster's gateway."""
        source_address, cluster.GATEWAY_ADDRESS = cluster.GATEWAY_ADDRESS, self.gateway_address
        try:
            with use_access_key("target/client.toml"):
                return cluster.send_request(*arguments)
        finally:
            cluster.GATEWAY_ADDRESS = source_address

    def create_mirror_configs(self, *grants):
        """Create an access key, and return its two files for --target-config: as a cluster, and as an S3 store."""
        self.require_cli("key", "create", "mirror", *grants, "--output", "target-cluster.toml")
        key_lines = re.findall(r"^\w+_key = .*$", Path("target-cluster.toml").read_text(), re.MULTILINE)
        Path("target-s3.toml").write_text("\n".join(["[s3]", f'endpoint = "http://{self.gateway_address}"', *key_lines, ""]))
        return "target-cluster.toml", "target-s3.toml"
