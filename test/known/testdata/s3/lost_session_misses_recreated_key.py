"""The range guard serves a range of a new object if it has lost the reader's session, and the key was deleted (S3-15, P2).

No row remembers a deleted key, so the new object looks like one that was never overwritten. CONTROL=1 omits the delete.
"""

import signal
import time

import cluster
import s3_support as s3

WRITER_HEADERS = {"user-agent": "writer/1"}


def put_content(content):
    s3.require_status(s3.send_request("PUT", "key", body=content, headers=WRITER_HEADERS), 200)


def run_scenario():
    s3.start_default_cluster()
    put_content(b"A" * 1000)
    s3.require_status(s3.send_request("GET", "key", headers={"range": "bytes=0-499"}), 206)
    cluster.restart_node("metadata-1", signal.SIGKILL)
    if not cluster.wait_until(lambda: s3.send_request("HEAD", "key", headers=WRITER_HEADERS).status == 200, 90):
        raise RuntimeError("the metadata server did not restart")
    time.sleep(2)
    if not s3.IS_CONTROL:
        s3.require_status(s3.send_request("DELETE", "key", headers=WRITER_HEADERS), 204)
    put_content(b"B" * 1000)
    cluster.check_value("status of the second range", s3.send_request("GET", "key", headers={"range": "bytes=500-999"}).status, 412)


cluster.run_test(run_scenario)
