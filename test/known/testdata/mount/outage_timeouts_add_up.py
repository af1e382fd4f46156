"""In an outage, jobs that use the same name or page wait one after the other, each for a whole --request-timeout.

Trigger: during an outage, 8 jobs open one path that the kernel has not cached, or read the same page of an open file.

Result: job n fails after n timeouts. With the default of 30 s, the last of 64 jobs would wait for 32 minutes.
It shows in every run. CONTROL=1 gives each job a run of its own.

Cause: the kernel sends one LOOKUP for a name, and one READ for a page, at a time, and each waiter repeats a failed one.
fileSystem.Lookup and fileSystem.Read start a new timeout for each, although the same request has just timed out.
"""

import os
import subprocess
import time

import cluster
import mount_support

JOB_COUNT = 8
TIMEOUT_SECONDS = 3
# Two timeouts, and a margin for a loaded machine.
LIMIT_SECONDS = 3.5 * TIMEOUT_SECONDS


def measure_jobs(start_job):
    """Start JOB_COUNT jobs at once, and return the sorted seconds after which they have failed."""
    start_time = time.monotonic()

    def wait_for_failure(job):
        if job.wait(120) == 0:
            raise RuntimeError(f"{job.args} succeeded during the outage")
        return round(time.monotonic() - start_time, 1)

    jobs = [start_job(index) for index in range(JOB_COUNT)]
    return sorted(cluster.map_concurrently(wait_for_failure, jobs, JOB_COUNT))


def run_scenario():
    mount_support.start_default_cluster()
    mount_support.write_files("source", {"reference.fa": 300_000})
    for index in range(JOB_COUNT):
        mount_support.require_cli("publish", "source", f"runs/opened-{index}")
        mount_support.require_cli("publish", "source", f"runs/unopened-{index}")
    directory = mount_support.start_mount("runs", "mount-point", "--request-timeout", f"{TIMEOUT_SECONDS}s")
    run_indexes = list(range(JOB_COUNT)) if mount_support.is_control_run() else [0] * JOB_COUNT
    descriptors = [os.open(f"{directory}/opened-{index}/reference.fa", os.O_RDONLY) for index in run_indexes]
    mount_support.kill_nodes(mount_support.METADATA_NODES + mount_support.STORAGE_NODES)
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    starters = {
        "open": lambda index: subprocess.Popen(["cat", f"{directory}/unopened-{run_indexes[index]}/reference.fa"], **quiet),
        "read": lambda index: subprocess.Popen(["cat"], stdin=descriptors[index], **quiet),
    }
    for operation, start_job in starters.items():
        seconds = measure_jobs(start_job)
        cluster.check_condition(f"seconds until {operation} fails", seconds[-1] <= LIMIT_SECONDS, f"<= {LIMIT_SECONDS}", seconds)


cluster.run_test(run_scenario, needs_mounts=True)
