"""A killed `publish` with a create-only key keeps its invisible bytes for multipart_timeout, which is 24 h.

Trigger: SIGKILL during the upload of one large file, without --until. CONTROL=1 uses a key with read and write grants.
Result: about 260 MiB remain after 18 times stage_timeout, while `status` shows nothing to reclaim. With CONTROL=1 they return
  within seconds. It showed in every run.
Cause: openStagerIfFinal (internal/client/runs/publish_staged.go) uses a run upload, whose only idle timeout is multipart_timeout.
"""

import os
import signal

import cluster
import procedure_support as support
import scenario_support as scenario
from cluster import MIB

STAGE_TIMEOUT_SECONDS = 5
# The promised 15 minutes are 3 times the default stage_timeout. The rest allows for timers that do not scale with it.
TIMEOUT_SECONDS = 18 * STAGE_TIMEOUT_SECONDS


def run_scenario():
    scenario.start_default_cluster(stage_timeout=f"{STAGE_TIMEOUT_SECONDS}s", read_lease="2s")
    grants = ["--read", cluster.BUCKET, "--write", cluster.BUCKET] if support.IS_CONTROL else ["--create", cluster.BUCKET]
    support.require_cli("key", "create", "sequencer", *grants, "--output", "sequencer.toml")
    scenario.write_file("source/reads.fastq", b"")
    os.truncate("source/reads.fastq", 2048 * MIB)
    initial_bytes = scenario.measure_segment_bytes()
    def get_used_mib():
        return (scenario.measure_segment_bytes() - initial_bytes) // MIB
    publisher = scenario.start_cli("publisher", "publish", "source", f"{cluster.BUCKET}/42", config_path="sequencer.toml")
    if not cluster.wait_until(lambda: get_used_mib() > 300, 90, 0.02):
        raise RuntimeError(f"the publisher has written only {get_used_mib()} MiB")
    publisher.send_signal(signal.SIGKILL)
    support.log_step(f"{get_used_mib()} MiB are allocated at SIGKILL; visible keys: {cluster.list_keys()}")
    cluster.wait_until(lambda: get_used_mib() < 16, TIMEOUT_SECONDS)
    support.log_step(f"{support.require_cli('uploads', 'list')}{scenario.get_status_line('reclam')}")
    cluster.check_condition(f"allocated MiB within {TIMEOUT_SECONDS} s", get_used_mib() < 16, "< 16", get_used_mib())


cluster.run_test(run_scenario)
