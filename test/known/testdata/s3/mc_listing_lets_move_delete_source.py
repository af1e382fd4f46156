"""`mc mv` deletes a source that it has truncated, if `mc ls` of the same host and access key runs before the delete.

The requests of that listing equal those with which `mc rm --recursive` starts, so the range guard accepts the delete.
Needs mc 2025-08-13 ($MC), with default options. CONTROL=1 omits the listing.
"""

from pathlib import Path

import cluster
import s3_support as s3

OLD_CONTENT = b"a" * 100000
NEW_CONTENT = b"b" * 150000


def run_scenario():
    s3.start_default_cluster()
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    mc_path = s3.find_program("MC", "mc")
    s3.put_content("key", OLD_CONTENT)

    def intercept_request(method, target, headers):
        if (method == "GET") and target.endswith("/key"):
            s3.put_content("key", NEW_CONTENT)
        if (method == "POST") and not s3.IS_CONTROL:
            command = [mc_path, "ls", "--recursive", "store/runs"]
            s3.run_tool(command, f"http://{cluster.GATEWAY_ADDRESS}").check_returncode()

    proxy.before_request = intercept_request
    result = s3.run_tool([mc_path, "--quiet", "mv", "store/runs/key", "output"], proxy.url)
    if not any(line.startswith("POST ") for line in proxy.request_log):
        raise RuntimeError(f"mc exited with {result.returncode} before its delete: {result.stderr}")
    output = Path("output").read_bytes()
    source = s3.get_content("key")
    outcome = f"{len(output)} of {len(NEW_CONTENT)} bytes, source exists: {source is not None}"
    cluster.check_condition("mc mv", NEW_CONTENT in (output, source), "a whole copy or the source", outcome)


cluster.run_test(run_scenario)
