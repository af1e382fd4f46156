"""`uploads list` and `uploads abort` stop at the first item that a key may not use, and omit the key's own run upload.

Trigger: (a) the key also has a read grant on a bucket that sorts first, as for reference genomes; (b) an instrument's key was
  replaced, so two keys have a run upload at one prefix, and the other key's ID sorts first. CONTROL=1 omits both.
Result: (a) exit code 1, "permission denied", and no line; (b) exit code 1, and the key's own run upload stays. It shows every time.
Cause: internal/cli/uploads.go: listRunUploads and abortRunUploads return at the first error.
"""

import re
import time
from pathlib import Path

import cluster
from publish_helpers import is_control_run, require_cli, start_cli, start_default_cluster, write_file


def create_key(name):
    """Return the ID of a new key, and the name of its configuration file."""
    read_grant = [] if is_control_run() else ["--read", "genomes"]
    require_cli("key", "create", name, "--create", "runs", *read_grant, "--output", f"{name}.toml")
    return re.search(r"""access_key = ["'](\w+)""", Path(f"{name}.toml").read_text())[1], f"{name}.toml"


def leave_run_upload(key_id, config_path):
    publisher = start_cli("--config", config_path, "publish", "run", "runs/42", "--until", "/CopyComplete.txt")
    if not cluster.wait_until(lambda: key_id in cluster.run_cli("uploads", "list").stdout, 20, 0.1):
        raise RuntimeError(f"key {key_id} has no run upload")
    time.sleep(0.5)
    publisher.kill()


def run_scenario():
    start_default_cluster()
    require_cli("bucket", "create", "genomes")
    write_file("run/SampleSheet.csv", b"samples")
    earlier_key, (key_id, config_path) = sorted([create_key("first"), create_key("second")])
    leave_run_upload(key_id, config_path)
    result = cluster.run_cli("--config", config_path, "uploads", "list")
    cluster.check_condition("uploads list", key_id in result.stdout, "the key's run upload",
                            f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}")
    if not is_control_run():
        leave_run_upload(*earlier_key)
    result = cluster.run_cli("--config", config_path, "uploads", "abort", "runs/42")
    cluster.check_condition("uploads abort", key_id not in cluster.run_cli("uploads", "list").stdout,
                            "that the key's run upload ends", f"exit code {result.returncode}: {result.stderr.strip()}")


cluster.run_test(run_scenario)
