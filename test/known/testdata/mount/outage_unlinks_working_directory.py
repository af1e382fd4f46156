"""After an outage, a job inside an unchanged run gets ENOENT for its working directory, and loses the mounts below it.

Trigger: the cluster is unavailable for longer than --request-timeout, and meanwhile any other process resolves the
path of the job's working directory.

Result: getcwd(2) fails with ENOENT, also once the cluster is healthy again, until some process resolves that path again.
A file system that is mounted on a directory of the run, as a container's output volume is, is detached permanently.
It shows in every run on Linux 6.1. On Linux 7.3 it does NOT show, and the script exits with 0: that kernel returned the error
and kept the dentry.

Cause: Linux 6.1 revalidates a directory's dentry with a LOOKUP after 0.1 s (selectEntryTimeout in internal/mount/file_system.go).
fuse_dentry_revalidate takes each error but EINTR and ENOMEM for "the name is gone", and d_invalidate then unhashes the dentry
and detaches the mounts below it. fileSystem.Lookup answers EIO also for a name whose node the kernel still holds.

CONTROL=1 has the same outage, but no process resolves the path during it.
"""

import os
import signal
import subprocess
import sys
import time

import assumption_support as support
import cluster

JOB_SOURCE = """
import errno, os, sys
for _ in sys.stdin:
    try:
        print(os.getcwd())
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def get_working_directory(job):
    job.stdin.write("\n")
    job.stdin.flush()
    return job.stdout.readline().strip()


def run_scenario():
    cluster.start_cluster([{}] * 2, **support.DEFAULT_TIMERS, replica_count=1, data_fragments=1, parity_fragments=1)
    support.write_files("source", {"reads.bam": "reads"})
    os.mkdir("source/results")
    support.require_cli("publish", "source", "runs/42")
    run_directory = support.start_mount("--request-timeout", "2s") + "/42"
    cluster.run_command("mount", "-t", "tmpfs", "-o", "size=1m", "scratch", f"{run_directory}/results")
    support.write_files(f"{run_directory}/results", {"calls.vcf": "calls"})
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    job = subprocess.Popen([sys.executable, "-u", "-c", JOB_SOURCE], cwd=run_directory, **pipes)
    cluster.cleanup_actions.append(job.kill)
    if get_working_directory(job) != run_directory:
        raise RuntimeError(f"the job is not in {run_directory}")

    cluster.processes["metadata-1"].send_signal(signal.SIGSTOP)
    time.sleep(1)
    if not support.IS_CONTROL:
        print("     stat during the outage:", support.call_with_errno(lambda: bool(os.stat(run_directory))))
    cluster.check_value("getcwd during the outage", get_working_directory(job), run_directory)
    cluster.processes["metadata-1"].send_signal(signal.SIGCONT)
    if not cluster.wait_for_health(90):
        raise RuntimeError("the cluster is not healthy 90 s after the outage")
    cluster.check_value("getcwd after the outage", get_working_directory(job), run_directory)
    entries = support.call_with_errno(os.listdir, f"{run_directory}/results")
    cluster.check_value("entries of the file system on results/ after the outage", entries, ["calls.vcf"])


cluster.run_test(run_scenario, needs_mounts=True)
