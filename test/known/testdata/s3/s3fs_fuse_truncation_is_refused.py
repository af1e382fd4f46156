"""The upload that s3fs-fuse 1.97 sends for ftruncate, fchmod and close gets InvalidPart (S3-2).

The scenario replays its requests, which equal those of a chmod with an outdated size. CONTROL=1 omits the fchmod.
"""

import cluster
import s3_support as s3
from cluster import MIB

AGENT_HEADERS = {"user-agent": "s3fs/1.97 (commit hash ; OpenSSL)"}


def run_scenario():
    s3.start_default_cluster()
    s3.put_content("reads", b"A" * 60 * MIB)
    headers = AGENT_HEADERS | ({} if s3.IS_CONTROL else {"x-amz-metadata-directive": "REPLACE"})
    response = s3.require_status(s3.send_request("POST", "reads", {"uploads": ""}, headers=headers), 200)
    upload_id = cluster.get_xml_values(response, "UploadId")[0]
    etag = s3.copy_part("reads", upload_id, 1, "runs/reads", range(40 * MIB), AGENT_HEADERS)
    response = s3.require_status(cluster.complete_upload("reads", upload_id, [etag]), 200, 400)
    cluster.check_value("status of the completion", response.status, 200)


cluster.run_test(run_scenario)
