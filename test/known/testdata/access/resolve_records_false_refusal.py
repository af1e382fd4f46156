"""`resolve` of a refused write adds a `refuse` record that names the resolver, although that request succeeds.

Trigger: in a bucket that audits its reads, a key with a create grant puts to an existing key. An administrator then runs the
  documented `resolve` with the write ID of the error. CONTROL=1 omits that `resolve`.
Result: the log says that the administrator's key was refused a write with AccessDenied, from the administrator's address. It shows
  every time. The gateway resolves a refused CopyObject itself, so the second check finds two records for one request.
Cause: internal/metadata/audit_refusals.go: isRefusedByShard accepts any result whose outcome has LacksWriteGrant or ViolatesRetention,
  unless IsReplayed. A ResolveWrite returns the stored outcome without IsReplayed, and logAppliedCommand does not check the operation.
"""

import collections
import re
import uuid
from pathlib import Path

import access_support as support
import cluster


def count_refusals(key):
    records = support.read_audit_records("refusals")
    return dict(collections.Counter(record["access_key_name"] for record in records if record.get("key") == key))


def run_scenario():
    support.start_default_cluster()
    support.require_cli("bucket", "create", "patients", "--audit-reads")
    config_path = support.create_access_key("instrument", "--create", "patients")
    Path("reads.bam").write_bytes(b"reads")
    for key in ("put", "copy"):
        support.require_cli("put", "reads.bam", f"patients/{key}")

    refusal = cluster.run_cli("--config", config_path, "put", "reads.bam", "patients/put")
    write_id = re.search(r"write ID ([0-9a-f-]+)", refusal.stderr)[1]
    if not support.IS_CONTROL:
        print(support.require_cli("resolve", "patients/put", write_id).stdout.strip())
    cluster.check_value("refusals of one put, by access key", count_refusals("put"), {"instrument": 1})

    headers = {"x-amz-copy-source": "patients/put"}
    if not support.IS_CONTROL:
        headers |= {"amz-sdk-invocation-id": str(uuid.uuid4()), "user-agent": "Boto3/1.43.107 Botocore/1.43.107"}
    with support.use_access_key(config_path):
        support.require_status(cluster.send_request("PUT", "copy", headers=headers, bucket="patients"), 403)
    cluster.check_value("refusals of one CopyObject, by access key", count_refusals("copy"), {"instrument": 1})


cluster.run_test(run_scenario)
