"""A system call fails with EIO long before its own timeout, because it has joined another job's request.

Trigger: the metadata servers are paused for 24 s, with a timeout of 20 s. One job opens a file at the start of the outage.
A second job opens a file of another run after 18 s, and so needs to wait for about 6 s.

Result: the second job gets EIO after 2 s. On a busy host, each timeout of one call thus fails every job that is waiting then.
It shows in every run. CONTROL=1 leaves out the first job, and the second one succeeds.

Cause: observationCache.observe returns the error of a request that began before the caller did. Every lookup in the
bucket's root shares the observation of the prefix "".
"""

import signal
import subprocess
import time

import cluster
import mount_support

TIMEOUT_SECONDS = 20


def signal_metadata_servers(signal_number):
    for name in mount_support.METADATA_NODES:
        cluster.processes[name].send_signal(signal_number)


def run_scenario():
    mount_support.start_default_cluster()
    mount_support.write_files("source", {"reads.fastq": 1000})
    for run in ["42", "43"]:
        mount_support.require_cli("publish", "source", f"runs/{run}")
    directory = mount_support.start_mount("runs", "mount-point", "--request-timeout", f"{TIMEOUT_SECONDS}s")
    signal_metadata_servers(signal.SIGSTOP)
    if not mount_support.is_control_run():
        subprocess.Popen(["cat", f"{directory}/42/reads.fastq"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(TIMEOUT_SECONDS - 2)

    def resume_servers():
        time.sleep(6)
        signal_metadata_servers(signal.SIGCONT)

    def read_size():
        return mount_support.call_with_errno(lambda: len(mount_support.read_file(f"{directory}/43/reads.fastq")))

    calls = [lambda: mount_support.measure_seconds(read_size), resume_servers]
    result, seconds = cluster.map_concurrently(lambda call: call(), calls, len(calls))[0]
    is_right = (result == 1000) or (seconds >= TIMEOUT_SECONDS - 1)
    cluster.check_condition("the second job's read", is_right, f"1000 bytes, or EIO after {TIMEOUT_SECONDS} s", f"{result} after {seconds} s")


cluster.run_test(run_scenario, needs_mounts=True)
