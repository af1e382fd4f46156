"""The log of a trigger quotes the body or a header of a webhook's response that violates HTTP.

Trigger: the receiver answers with a header line without a colon, and then with status 204 and a body, as some frameworks do.
  CONTROL=1 sends the same secrets in valid responses.
Result: both are on the standard error. It shows every time.
Cause: internal/cli/trigger/webhook.go, Webhook.SendEvent, wraps the transport's error, which quotes the malformed line. The
  transport itself logs the unexpected body of an idle connection, through the standard logger.
"""

import socket
import time

import cluster
from publish_helpers import is_control_run, require_cli, start_cli, start_default_cluster, write_file

WEBHOOK_PORT = cluster.BASE_PORT + 40
INVALID_RESPONSES = [b"HTTP/1.1 500 Error\r\nSet-Cookie SECRET-HEADER\r\n\r\n", b"HTTP/1.1 204 No Content\r\n\r\nSECRET-BODY"]
VALID_RESPONSES = [
    b"HTTP/1.1 500 Error\r\nSet-Cookie: SECRET-HEADER\r\nContent-Length: 0\r\n\r\n",
    b"HTTP/1.1 200 OK\r\nContent-Length: 11\r\n\r\nSECRET-BODY",
]


def run_scenario():
    start_default_cluster()
    write_file("run/reads.fastq", b"reads")
    require_cli("publish", "run", "runs/42")
    with socket.create_server(("127.0.0.1", WEBHOOK_PORT)) as listener:
        listener.settimeout(30)
        watcher = start_cli("watch", "runs", "--runs", "--cursor-file", "cursor",
                            "--webhook", f"http://127.0.0.1:{WEBHOOK_PORT}/runs")
        for response in VALID_RESPONSES if is_control_run() else INVALID_RESPONSES:
            with listener.accept()[0] as connection:
                time.sleep(0.1)
                connection.recv(65536)
                connection.sendall(response)
                time.sleep(0.2)
    watcher.terminate()
    log_lines = watcher.communicate(timeout=30)[1].splitlines()
    cluster.check_value("log lines with a part of a response", [line[-150:] for line in log_lines if "SECRET" in line], [])


cluster.run_test(run_scenario)
