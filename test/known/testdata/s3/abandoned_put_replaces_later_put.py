"""A put whose client has given up must not replace the put that the same client has made afterwards.

A proxy delays the first request. With CONTROL=1 it drops that request instead.
"""

import threading

import cluster
import s3_support as s3


def run_scenario():
    s3.start_default_cluster()
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    is_released = threading.Event()
    proxy.delay_request = lambda headers: is_released.wait(60)
    s3.require_status(s3.send_request("PUT", "latest", body=b"first", address=proxy.address, timeout_seconds=1), 0)
    s3.require_status(s3.send_request("PUT", "latest", body=b"second"), 200)
    if not s3.IS_CONTROL:
        is_released.set()
        if not cluster.wait_until(lambda: proxy.request_log, 30, 0.1):
            raise RuntimeError("the proxy has not forwarded the first put")
    cluster.check_value("the content of latest", s3.get_content("latest"), b"second")


cluster.run_test(run_scenario)
