"""delta-rs commits an append twice if the response to its commit is lost. This replays its requests.

It repeats a PUT with If-None-Match: * and no ID, takes the 412 for another writer's commit, and writes the next
entry of the table's log. CONTROL=1 delivers every response.
"""

import cluster
import s3_support as s3

ENTRY = b'{"add":{"path":"part-0.parquet"}}'
HEADERS = {"user-agent": "object_store", "if-none-match": "*"}


def format_key(table_version: int) -> str:
    return f"samples/_delta_log/{table_version:020}.json"


def run_scenario() -> None:
    s3.start_default_cluster()
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    pending_faults = [] if s3.IS_CONTROL else ["drop_response"]
    proxy.before_request = lambda *_: pending_faults.pop() if pending_faults else None
    table_version, status = 0, 0
    while status != 200:
        response = s3.send_request("PUT", format_key(table_version), body=ENTRY, headers=HEADERS, address=proxy.address)
        status = s3.require_status(response, 0, 200, 412).status
        table_version += status == 412
    entry_count = sum(s3.get_content(format_key(version)) == ENTRY for version in range(table_version + 1))
    cluster.check_value("log entries of one append", entry_count, 1)


cluster.run_test(run_scenario)
