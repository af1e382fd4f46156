"""One key with NUL stops all later deliveries of `watch --exec`.

Trigger: a key with only a create grant on a subdirectory copies a run through S3 to a prefix with %00. CONTROL=1 omits the NUL.
Result: each try fails with "environment variable contains NUL", and the next run is not delivered. The command never starts, so
  it cannot accept that run, and no argument of `cpstore rm` can hold the key. It showed in every run.
Cause: deliverNextRuns (internal/cli/watch_trigger.go) repeats an event for which commandReceiver can never start its command.
"""

import os
import re
from pathlib import Path

import cluster
import procedure_support as support
import scenario_support as scenario


def copy_run(prefix):
    """Copy run 41 through S3 with the uploader's key, which has only a create grant."""
    objects = {path: cluster.send_request("GET", f"2027/41/{path}").body for path in ("reads.fastq", "manifest.json")}
    cluster.credentials.update(re.findall(r"""(\w+_key) = ["'](.*)["']""", Path("uploader.toml").read_text()))
    for path, body in objects.items():
        def put_file(path=path, body=body):
            return cluster.send_request("PUT", f"{prefix}/{path}", body=body, headers={"content-type": "application/json"})
        if not cluster.wait_until(lambda: put_file().status in (200, 400), 10):
            raise RuntimeError(f"the put of {path} returned {put_file()}")


def run_scenario():
    scenario.start_default_cluster()
    support.require_cli("key", "create", "uploader", "--create", f"{cluster.BUCKET}/2027/guest", "--output", "uploader.toml")
    scenario.write_file("source/reads.fastq", b"reads")
    scenario.write_file("start-pipeline", b'#!/bin/sh\necho "$CPSTORE_PREFIX" >> delivered\n')
    os.chmod("start-pipeline", 0o755)
    Path("delivered").touch()
    scenario.start_cli("watch", "watch", f"{cluster.BUCKET}/2027/", "--runs", "--cursor-file", "cursor", "--exec", "--", "./start-pipeline")
    support.require_cli("publish", "source", f"{cluster.BUCKET}/2027/41")
    support.require_condition("run 41 is delivered", lambda: "2027/41" in Path("delivered").read_text(), 30)

    copy_run("2027/guest/copy" if support.IS_CONTROL else "2027/guest/copy\0")
    cluster.time.sleep(5)
    support.require_cli("publish", "source", f"{cluster.BUCKET}/2027/42")
    is_delivered = cluster.wait_until(lambda: "2027/42" in Path("delivered").read_text(), 45)
    support.log_step(Path("watch.log").read_text()[-400:])
    cluster.check_value("the next run is delivered within 45 s", is_delivered, True)


cluster.run_test(run_scenario)
