"""A reader abandons a HEAD that is lost in transit, repeats it with the same signed date, and reads a range. The key is overwritten.

The first HEAD is then retransmitted, and its FIN follows one round trip of 200 ms later.
Expected (P2): the next range has the old bytes or is refused. CONTROL=1 omits the retransmission.
"""

import socket
import time

import cluster
import known_support as support

KEY = "latest.bam"
ROUND_TRIP_SECONDS = 0.2


def put_content(byte):
    support.require_status(support.send_request("PUT", KEY, body=byte * (4 * cluster.MIB), headers={"user-agent": "writer/1"}), 200)


def read_range(index):
    return support.send_request("GET", KEY, headers={"range": f"bytes={index * cluster.MIB}-{(index + 1) * cluster.MIB - 1}"})


def run_scenario():
    support.start_cluster(metadata_count=1)
    put_content(b"A")
    target, headers = support.sign_request("HEAD", KEY)
    abandoned_request = "\r\n".join([f"HEAD {target} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""])
    with socket.create_connection(("127.0.0.1", cluster.BASE_PORT)) as connection:
        connection.sendall(abandoned_request.encode())
        if not connection.makefile("rb").readline().startswith(b"HTTP/1.1 200"):
            raise RuntimeError("the repeated HEAD failed")
    support.require_status(read_range(0), 206)
    put_content(b"B")
    if not support.IS_CONTROL:
        with socket.create_connection(("127.0.0.1", cluster.BASE_PORT)) as connection:
            connection.sendall(abandoned_request.encode())
            time.sleep(ROUND_TRIP_SECONDS)
    response = read_range(1)
    is_mixed = (response.status == 206) and response.body.startswith(b"B")
    cluster.check_condition("the second range", not is_mixed, "412 or the old bytes", f"{response.status} {response.body[:4]!r}")


cluster.run_test(run_scenario)
