"""polars and the SDK for Ruby learn the size with a HEAD, and then read from offset 0. This replays their requests.

Expected (P2): one whole version, or a failure. CONTROL=1 overwrites before the HEAD.
"""

import cluster
import s3_support as s3

OLD_CONTENT = b"value\n" + b"aaaaaaa\n" * 1_500_000
NEW_CONTENT = b"value\n" + b"bbbbbbb\n" * 2_000_000
RUBY_CHUNK_BYTES = 5 * cluster.MIB + 1


def check_download(name, user_agent, head_query, chunk_bytes):
    s3.put_content("table.csv", NEW_CONTENT if s3.IS_CONTROL else OLD_CONTENT)
    headers = {"user-agent": user_agent}
    head = s3.require_status(s3.send_request("HEAD", "table.csv", head_query, headers=headers), 200, 206)
    size = int(head.headers["content-length"])
    if not s3.IS_CONTROL:
        s3.put_content("table.csv", NEW_CONTENT)
    ranges = [f"bytes={offset}-{min(offset + chunk_bytes, size) - 1}" for offset in range(0, size, chunk_bytes)]
    responses = [s3.send_request("GET", "table.csv", headers=headers | {"range": value}) for value in ranges]
    is_refused = any(s3.require_status(response, 206, 412).status == 412 for response in responses)
    content = b"".join(response.body for response in responses)
    is_right = is_refused or (content in (OLD_CONTENT, NEW_CONTENT))
    actual = "a refusal" if is_refused else f"{len(content)} bytes"
    cluster.check_condition(f"{name} has a whole version", is_right, "a refusal or a whole version", actual)


def run_scenario():
    s3.start_default_cluster()
    check_download("polars", "polars/0.55.1", None, len(NEW_CONTENT))
    check_download("Ruby", "aws-sdk-ruby3/3.168.1 ruby/3.1.2 x86_64-linux aws-sdk-s3/1.117.2", {"partNumber": 1}, RUBY_CHUNK_BYTES)


cluster.run_test(run_scenario)
