"""s3fs for Python truncates a download to the size of a cached listing, although a later HEAD showed the new size (S3-2).

The range guard takes that HEAD for the start of a new download. $S3FS_PYTHON is a Python with s3fs. CONTROL=1 omits the HEAD.
"""

import cluster
import s3_support as s3

OLD_SIZE, NEW_SIZE = 51 * cluster.MIB, 52 * cluster.MIB
DOWNLOAD_PROGRAM = """
import errno, sys, s3fs
store = s3fs.S3FileSystem(endpoint_url=sys.argv[1])
store.ls("runs")
store.call_s3("head_bucket", Bucket="runs")  # The proxy overwrites the key before this request.
if sys.argv[2] == "head":
    store.info("runs/key", refresh=True)
try:
    content = store.cat_file("runs/key")
    print(f"{content.count(b'A')} old and {content.count(b'B')} new bytes")
except OSError as error:
    if error.errno != errno.EINVAL:
        raise
    print("a refusal")
"""


def overwrite_key(method, target, headers):
    if (method, target) == ("HEAD", "/runs"):
        s3.put_content("key", b"B" * NEW_SIZE)


def run_scenario():
    s3.start_default_cluster()
    s3.put_content("key", b"A" * OLD_SIZE)
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    proxy.before_request = overwrite_key
    python = s3.find_program("S3FS_PYTHON", "python3")
    result = s3.run_tool([python, "-c", DOWNLOAD_PROGRAM, proxy.url, "none" if s3.IS_CONTROL else "head"], proxy.url)
    if result.returncode != 0:
        raise RuntimeError(f"s3fs exited with {result.returncode}: {result.stderr}")
    outcome = result.stdout.strip()
    is_correct = outcome in ("a refusal", f"{OLD_SIZE} old and 0 new bytes", f"0 old and {NEW_SIZE} new bytes")
    cluster.check_condition("cat_file", is_correct, f"{NEW_SIZE} new bytes or a refusal", outcome)


cluster.run_test(run_scenario)
