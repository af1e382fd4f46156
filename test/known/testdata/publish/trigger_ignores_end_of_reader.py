"""A trigger with `--json` outlives the reader of its output, and then dies of SIGPIPE before it saves its cursor.

Trigger: `watch --runs --cursor-file c --json --exec -- CMD | head -n 1`. CONTROL=1 omits `--exec`.
Result: the watch still runs 5 s after its reader has ended. It delivers the next run, and dies of SIGPIPE (141 in a shell), so the
  next watch delivers that run again. It shows every time.
Cause: internal/cli/watch_trigger.go, runWatchWithFlags, has neither the signal.Ignore nor the checks for a broken pipe of runWatch.
"""

import subprocess

import cluster
from publish_helpers import is_control_run, require_cli, start_cli, start_default_cluster, write_file


def run_scenario():
    start_default_cluster()
    write_file("run/reads.fastq", b"reads")
    require_cli("publish", "run", "runs/1")
    exec_arguments = [] if is_control_run() else ["--exec", "--", "true"]
    watcher = start_cli("watch", "runs", "--runs", "--cursor-file", "cursor", "--json", *exec_arguments,
                        stderr=subprocess.DEVNULL)
    watcher.stdout.readline()
    watcher.stdout.close()
    has_exited = cluster.wait_until(lambda: watcher.poll() is not None, 5, 0.1)
    cluster.check_value("the watch has ended 5 s after its reader", has_exited, True)
    require_cli("publish", "run", "runs/2")
    cluster.wait_until(lambda: watcher.poll() is not None, 10, 0.1)
    cluster.check_value("exit code of the watch", watcher.poll(), 0)


cluster.run_test(run_scenario)
