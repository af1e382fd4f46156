"""A reader of one bucket evicts the audit records of another key's reads of another bucket.

Trigger: a key with one read grant repeats `verify` of 5,000 small files. audit_log_size is 16 MiB, or 1/64 of its largest
  default. CONTROL=1 verifies once.
Result: the record is gone after 6 to 10 s. It showed in every run.
Cause: internal/metadata/auditlog keeps the newest audit_log_size bytes of all reads, whatever their age.
"""

import time
from pathlib import Path

import cluster
import procedure_support as support
import scenario_support as scenario


def count_read_records(key):
    record_count = 0
    for path in Path("data").glob("metadata-*/audit/reads-*.jsonl"):
        with cluster.contextlib.suppress(FileNotFoundError):
            record_count += sum(f'"{key}"' in line and '"read"' in line for line in path.read_text().splitlines())
    return record_count


def run_scenario():
    support.add_nodes(3, 6)
    for name in support.list_nodes("metadata"):
        support.nodes[name]["audit_log_size"] = "16 MiB"
    support.start_cluster()
    support.require_cli("bucket", "create", "patients", "--audit-reads")
    support.require_cli("bucket", "create", "public", "--audit-reads")
    scenario.write_file("input", b"genome")
    support.require_cli("put", "input", "patients/secret.vcf")
    support.write_run("source", [10] * 5000)
    support.require_cli("publish", "source", "public/42")
    support.require_cli("key", "create", "analyst", "--read", "patients", "--output", "analyst.toml")
    support.require_cli("key", "create", "guest", "--read", "public", "--output", "guest.toml")
    support.require_condition("the get succeeds", lambda: scenario.run_cli_with_key("analyst.toml", "get", "patients/secret.vcf", "-").stdout, 10)
    support.require_condition("the read is recorded", lambda: count_read_records("secret.vcf"), 10)

    start_time, command_count = time.monotonic(), 0
    while count_read_records("secret.vcf") and command_count < (1 if support.IS_CONTROL else 100):
        scenario.run_cli_with_key("guest.toml", "verify", "public/42")
        command_count += 1
    support.log_step(f"{command_count} commands of 5,000 reads took {time.monotonic() - start_time:.0f} s")
    cluster.check_condition("records of the read of secret.vcf", count_read_records("secret.vcf") > 0, "> 0", count_read_records("secret.vcf"))


cluster.run_test(run_scenario)
