"""In a versioned bucket, `mc cp --attr K K` restores the old content over a put that follows its HEAD (S3-9).

Its copy names the version that the HEAD returned. Needs mc 2025-08-13 ($MC). CONTROL=1 puts before mc starts.
"""

from email.message import Message

import cluster
import s3_support as s3


def overwrite_before_copy(method: str, target: str, headers: Message) -> None:
    if (method == "PUT") and not s3.IS_CONTROL:
        s3.put_content("key", b"new")


def run_scenario() -> None:
    s3.start_default_cluster()
    s3.enable_versioning()
    s3.put_content("key", b"new" if s3.IS_CONTROL else b"old")
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    proxy.before_request = overwrite_before_copy
    command = [s3.find_program("MC", "mc"), "--quiet", "cp", "--attr", "qc=passed", "store/runs/key", "store/runs/key"]
    result = s3.run_tool(command, proxy.url)
    if not any(line.startswith("PUT ") for line in proxy.request_log):
        raise RuntimeError(f"mc exited with {result.returncode} before its copy: {result.stderr}")
    cluster.check_value("the current content", s3.get_content("key"), b"new")


cluster.run_test(run_scenario)
