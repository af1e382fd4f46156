"""After a restore, publishing a run again rewrites only 16 of its unreadable files in each request timeout of 30 s.

Trigger: a run of 1,000 small files is backed up, removed and reclaimed. The backup is restored, and the operator publishes
the directory again.
Result: 48 files are rewritten in 100 s, although the first publish took under a second. At that rate this run takes 31
minutes, and the README's run of 28,800 files 15 hours. It shows in every run.
Cause: isLostByRecovery (internal/client/runs/publish_recovery.go) reads each file, and executeRead
(internal/client/objectio/locations.go) retries a stripe for the whole timeout although every disk has answered that it
lacks the fragment. The run check shares that wait through WithSharedReadTimeout, but publish does not. runTransfers
(run.go) adds workers only after fast files, so it stays at initialConcurrency.
CONTROL=1 does not remove the run, so publish reads every file and finds it intact.
"""

import time

import cluster
import procedure_support as support

FILE_COUNT = 1000
TIMEOUT_SECONDS = 100


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=8)
    support.start_cluster(read_lease="2s")
    support.write_run("source", [20_000] * FILE_COUNT)
    support.require_cli("publish", "source", f"{cluster.BUCKET}/run")
    support.require_cli("backup", "backup")
    if not support.IS_CONTROL:
        support.require_cli("rm", f"{cluster.BUCKET}/run", "--recursive")
        support.require_condition("the run is reclaimed", lambda: cluster.query_cli("fsck")["fragment_count"] == 0, 60)

    support.lose_metadata_servers()
    support.require_recover("--backup", "backup", "--skip-run-check")
    support.require_search_end()
    support.require_cli("rm", f"{cluster.BUCKET}/run/manifest.json")
    support.log_step(f"{len(support.list_unreadable())} objects are unreadable")

    start_time = time.monotonic()
    publisher = support.start_process("publisher", [*cluster.CLI, "publish", "source", f"{cluster.BUCKET}/run"])
    while publisher.poll() is None and time.monotonic() - start_time < TIMEOUT_SECONDS:
        time.sleep(10)
        support.log_step(f"{len(support.list_unreadable())} objects are unreadable")
    cluster.check_value(f"exit code of publish within {TIMEOUT_SECONDS} s", publisher.poll(), 0)
    if publisher.poll() == 0:
        cluster.check_value("the run", support.compare_run(f"{cluster.BUCKET}/run", "source"), "intact")


cluster.run_test(run_scenario)
