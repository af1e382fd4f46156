"""A publisher that is killed during its commit can block a prefix of a write-once bucket permanently.

Trigger: SIGKILL between the commits of the files and that of the manifest. The instrument then appends a line to its log.
  CONTROL=1 appends nothing.
Result: each retry exits with 4, also after an administrator has deleted that key. It showed in every run.
Cause: commitStagedFiles (internal/client/runs/publish_staged.go) commits shard by shard, and a retry compares the directory with
  those files, instead of completing the verified state, which nothing records.
"""

import signal

import cluster
import procedure_support as support
import scenario_support as scenario

ARGUMENTS = ("--until", "/CopyComplete.txt")


def kill_publisher_in_commit(prefix):
    """Return whether the publisher was killed after the commit of Logs/run.log, and before that of the manifest."""
    publisher = scenario.start_cli("publisher", "publish", "source", f"once/{prefix}", *ARGUMENTS, config_path="create.toml")
    def is_visible(key):
        return cluster.send_request("HEAD", f"{prefix}/{key}", bucket="once").status == 200
    cluster.wait_until(lambda: is_visible("Logs/run.log") or publisher.poll() is not None, 60, 0.001)
    publisher.send_signal(signal.SIGKILL)
    publisher.wait()
    cluster.time.sleep(1)
    return is_visible("Logs/run.log") and not is_visible("manifest.json")


def run_scenario():
    scenario.start_default_cluster(stage_timeout="20s")
    support.require_cli("bucket", "create", "once", "--write-once")
    support.require_cli("key", "create", "sequencer", "--create", "once", "--output", "create.toml")
    support.write_run("source", [2000] * 6000)
    scenario.write_file("source/Logs/run.log", b"copy complete\n")
    scenario.write_file("source/CopyComplete.txt", b"")
    prefix = next((prefix for prefix in ("a", "b", "c", "d") if kill_publisher_in_commit(prefix)), None)
    if prefix is None:
        raise RuntimeError("each publisher has committed its manifest before SIGKILL")
    if not support.IS_CONTROL:
        with open("source/Logs/run.log", "ab") as log_file:
            log_file.write(b"wash complete\n")

    result = scenario.run_cli_with_key("create.toml", "publish", "source", f"once/{prefix}", *ARGUMENTS)
    support.log_step(f"the retry exits with {result.returncode}: {result.stderr.strip()[:500]}")
    cluster.check_value("exit code of the retry", result.returncode, 0)
    if result.returncode != 0:
        removal = support.run_cli("rm", f"once/{prefix}/Logs/run.log")
        result = support.run_cli("publish", "source", f"once/{prefix}")
        support.log_step(f"an administrator's rm exits with {removal.returncode}, and then publish with "
                         f"{result.returncode}: {result.stderr.strip()[:300]}")


cluster.run_test(run_scenario)
