"""After a restart of the metadata servers, a listing lets a download continue in other content (S3-15, P2).

The reader opens A, the servers restart, the key is overwritten (never deleted), and the reader lists the bucket before its next
range. CONTROL=1 omits the listing, and CONTROL=2 the restart: both get 412.
"""

import os
import signal
import time

import cluster
import s3_support as s3

USER_AGENTS = ["program/1", "rclone/v1.70.0", "aws-sdk-cpp/1.11.500"]


def send_as(user_agent, method, key="", query=None, **headers):
    return s3.send_request(method, key, query, headers={"user-agent": user_agent, **headers})


def run_scenario():
    s3.start_default_cluster(replica_count=3)
    s3.put_content("key", b"A" * 1_000_000)
    for user_agent in USER_AGENTS:
        s3.require_status(send_as(user_agent, "HEAD", "key"), 200)
        s3.require_status(send_as(user_agent, "GET", "key", range="bytes=0-499999"), 206)
    names = [] if os.environ.get("CONTROL") == "2" else ["metadata-1", "metadata-2", "metadata-3"]
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)
    for name in names:
        cluster.start_node(name)
    if not cluster.wait_for_health(90):
        raise RuntimeError("the metadata servers did not restart")
    s3.put_content("key", b"B" * 1_000_000)
    time.sleep(3)
    for user_agent in USER_AGENTS:
        if not s3.IS_CONTROL:
            s3.require_status(send_as(user_agent, "GET", query={"list-type": 2}), 200)
        response = s3.require_status(send_as(user_agent, "GET", "key", range="bytes=500000-999999"), 206, 412)
        cluster.check_value(f"status of the second range of {user_agent}", response.status, 412)


cluster.run_test(run_scenario)
