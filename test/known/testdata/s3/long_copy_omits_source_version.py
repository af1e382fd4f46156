"""A CopyObject with an invocation ID lacks x-amz-copy-source-version-id if its headers precede the commit (S3-2).

CONTROL=1 omits the invocation ID.
"""

import uuid

import cluster
import s3_support as s3


def run_scenario():
    # With a sole voter, the lookup of the source would wait for the witnesses on the paused servers.
    s3.start_default_cluster(replica_count=3)
    s3.enable_versioning()
    s3.require_status(s3.send_request("PUT", bucket="mirror"), 200)
    source = s3.require_status(s3.send_request("PUT", "source", body=b"A" * 8 * cluster.MIB), 200)
    headers = {"x-amz-copy-source": "runs/source", "user-agent": "Boto3/1.40.0 Botocore/1.40.0"}
    if not s3.IS_CONTROL:
        headers["amz-sdk-invocation-id"] = str(uuid.uuid4())
    s3.pause_storage_servers(3)
    response = s3.require_status(s3.send_request("PUT", "copy", headers=headers, bucket="mirror"), 200)
    actual = response.headers.get("x-amz-copy-source-version-id")
    cluster.check_value("source version ID", actual, source.headers["x-amz-version-id"])


cluster.run_test(run_scenario)
