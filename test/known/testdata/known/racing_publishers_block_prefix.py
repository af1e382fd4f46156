"""Two publishers race for one prefix of a write-once bucket, with different content.

Expected (R2, "exactly one winner"): one succeeds, at the latest when each repeats its command alone.
CONTROL=1 runs them one after the other.
"""

import os
from pathlib import Path

import cluster
import known_support as support

ROUND_COUNT = 10
DIRECTORIES = ["first", "second"]


def run_scenario():
    support.start_cluster(metadata_count=1)
    cluster.run_command(*cluster.CLI, "bucket", "create", "archive", "--write-once")
    for directory in DIRECTORIES:
        os.mkdir(directory)
        for index in range(100):
            Path(directory, f"file-{index}").write_bytes(os.urandom(20_000))
    blocked_count = 0
    for number in range(ROUND_COUNT):

        def publish_run(directory):
            return cluster.run_cli("publish", directory, f"archive/{number}").returncode  # noqa: B023

        exit_codes = cluster.map_concurrently(publish_run, DIRECTORIES, 1 if support.IS_CONTROL else 2)
        if 0 not in exit_codes:
            cluster.run_cli("rm", f"archive/{number}", "--recursive")
        exit_codes += map(publish_run, DIRECTORIES)
        print("exit codes of the race, and of the repeats:", exit_codes)
        blocked_count += 0 not in exit_codes
    cluster.check_value(f"prefixes, of {ROUND_COUNT}, that neither run can use", blocked_count, 0)


cluster.run_test(run_scenario)
