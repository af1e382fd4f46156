"""pyarrow's copy_files raises an error at the range guard's 412, but commits the bytes that it has copied (S3-2).

It closes its output stream after any failed read. $PYARROW_PYTHON is a Python with pyarrow. CONTROL=1 omits the overwrite.
"""

import cluster
import s3_support as s3

SIZE = 4 * cluster.MIB
OLD_CONTENT, NEW_CONTENT = b"A" * SIZE, b"B" * SIZE
COPY_PROGRAM = """
import sys, pyarrow.fs
source, destination = (pyarrow.fs.S3FileSystem(endpoint_override=sys.argv[1], region=region) for region in ("us-east-1", "eu-west-1"))
pyarrow.fs.copy_files("runs/source", "runs/copy", source_filesystem=source, destination_filesystem=destination)
"""


def run_scenario():
    s3.start_default_cluster()
    s3.put_content("source", OLD_CONTENT)
    proxy, ranges = s3.ForwardingProxy(cluster.BASE_PORT + 40), []

    def overwrite_key(method, target, headers):
        if "Range" in headers:
            ranges.append(headers["Range"])
            if (len(ranges) == 2) and not s3.IS_CONTROL:
                s3.put_content("source", NEW_CONTENT)

    proxy.before_request = overwrite_key
    result = s3.run_tool([s3.find_program("PYARROW_PYTHON", "python3"), "-c", COPY_PROGRAM, proxy.url], proxy.url)
    if len(ranges) < 2:
        raise RuntimeError(f"pyarrow sent {len(ranges)} ranges, expected at least 2: {result.stderr}")
    content = s3.get_content("copy")
    actual = f"exit code {result.returncode}, {len(content or b'')} of {SIZE} bytes"
    cluster.check_condition("destination", content in (None, OLD_CONTENT, NEW_CONTENT), "a whole version or none", actual)


cluster.run_test(run_scenario)
