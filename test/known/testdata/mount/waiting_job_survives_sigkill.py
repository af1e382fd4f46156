"""In an outage, SIGKILL does not end a job that waits in a synchronous read, or behind another job's lookup.

Trigger: the cluster is unavailable, and the killed job waits
  1. in the kernel's retry of a buffered read, which follows the first timeout of a plain `cat`,
  2. in a read with O_DIRECT, or
  3. for a name that another job is looking up.

Result: the job stays until the request has timed out, which takes up to --request-timeout (20 s here). A site that sets a long
timeout, so that jobs outlast outages, gets jobs that its scheduler cannot end. It shows in every run.
CONTROL=1 kills the jobs in the first try of a buffered read and in their own lookup, which takes under 0.3 s.

Cause: fileSystem.Read does not use runUntilKilled (1, 2). In case 3 the job sleeps uninterruptibly in the kernel's
d_alloc_parallel and has sent no request, so only a shorter LOOKUP or a correction of the manual can resolve it.
"""

import os
import subprocess
import time

import cluster
import mount_support

TIMEOUT_SECONDS = 20
LIMIT_SECONDS = 5


def start_command(*arguments, **options):
    process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options)
    cluster.cleanup_actions.append(process.kill)
    return process


def measure_kill(job, delay_seconds):
    """Return the seconds from SIGKILL to the exit of job, or 0 if it has failed before."""
    time.sleep(delay_seconds)
    job.kill()
    return mount_support.measure_seconds(job.wait)[1]


def run_scenario():
    is_control = mount_support.is_control_run()
    mount_support.start_default_cluster()
    mount_support.write_files("source", {"buffered": 300_000, "direct": 300_000})
    for run in ["42", "43", "44"]:
        mount_support.require_cli("publish", "source", f"runs/{run}")
    directory = mount_support.start_mount("runs", "mount-point", "--request-timeout", f"{TIMEOUT_SECONDS}s")
    buffered = os.open(f"{directory}/42/buffered", os.O_RDONLY)
    direct = os.open(f"{directory}/42/direct", os.O_RDONLY | (0 if is_control else os.O_DIRECT))
    mount_support.kill_nodes(mount_support.METADATA_NODES + mount_support.STORAGE_NODES)
    start_command("cat", f"{directory}/43/buffered")
    time.sleep(1)
    cases = {
        "a buffered read": (start_command("cat", stdin=buffered), 2 if is_control else TIMEOUT_SECONDS + 3),
        "a direct read": (start_command("dd", "bs=128k", stdin=direct), 2),
        "a lookup": (start_command("cat", f"{directory}/{44 if is_control else 43}/buffered"), 2),
    }
    results = cluster.map_concurrently(lambda case: measure_kill(*case), cases.values(), len(cases))
    for description, seconds in zip(cases, results, strict=False):
        cluster.check_condition(f"seconds from SIGKILL to the exit in {description}", seconds <= LIMIT_SECONDS, f"<= {LIMIT_SECONDS}", seconds)


cluster.run_test(run_scenario, needs_mounts=True)
