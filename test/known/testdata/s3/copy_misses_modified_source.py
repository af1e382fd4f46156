"""x-amz-copy-source-if-modified-since gets 412 after an older version has become current again (CORE-1).

It also does after two writes in one second. CONTROL=1 changes the source with a put in a later second.
"""

import time

import cluster
import s3_support as s3


def run_scenario():
    s3.start_default_cluster()
    s3.enable_versioning()
    s3.put_content("source", b"run-1")
    s3.put_content("source", b"run-2")
    headers = s3.require_status(s3.send_request("HEAD", "source"), 200).headers
    if s3.IS_CONTROL:
        time.sleep(1.1)
        s3.put_content("source", b"run-3")
    else:
        s3.require_status(s3.send_request("DELETE", "source", {"versionId": headers["x-amz-version-id"]}), 204)
    copy_headers = {"x-amz-copy-source": "runs/source", "x-amz-copy-source-if-modified-since": headers["last-modified"]}
    response = s3.require_status(s3.send_request("PUT", "copy", headers=copy_headers), 200, 412)
    cluster.check_value("status of the copy", response.status, 200)


cluster.run_test(run_scenario)
