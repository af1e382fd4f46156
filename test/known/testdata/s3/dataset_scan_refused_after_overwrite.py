"""pyarrow cannot scan a directory, although it lists it again, after files that it once read by name are overwritten.

Every overwrite is acknowledged before the first scan starts, and each scan is a new process with a new listing.
The range guard answers 412 for each key once, and a scan ends at its first error.

Needs PYARROW_PYTHON. CONTROL=1 omits the earlier reads by name.
"""

import subprocess

import cluster
import s3_support as s3

FILE_COUNT = 10
SCAN_LIMIT = 15
PROGRAM = """
import os, sys
import pyarrow, pyarrow.dataset, pyarrow.fs, pyarrow.parquet

action, argument = sys.argv[1], int(sys.argv[2])
file_system = pyarrow.fs.S3FileSystem(
    endpoint_override=os.environ["AWS_ENDPOINT_URL"], region="us-east-1",
    access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"])
if action == "generate":
    pyarrow.parquet.write_table(pyarrow.table({"depth": [argument]}), "sample.parquet")
elif action == "read":
    for index in range(argument):
        pyarrow.parquet.read_table(f"runs/coverage/{index}.parquet", filesystem=file_system)
else:
    print(sum(pyarrow.dataset.dataset("runs/coverage/", filesystem=file_system).to_table()["depth"].to_pylist()))
"""


def run_pyarrow(action: str, argument: int = 0, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
    command = [s3.find_program("PYARROW_PYTHON", "python3"), "-c", PROGRAM, action, str(argument)]
    result = s3.run_tool(command, f"http://{cluster.GATEWAY_ADDRESS}")
    if result.returncode != 0 and (must_succeed or "412" not in result.stderr):
        raise RuntimeError(f"action={action} exited with {result.returncode}: {result.stderr}")
    return result


def store_dataset(depth: int) -> None:
    run_pyarrow("generate", depth)
    with open("sample.parquet", "rb") as sample_file:
        content = sample_file.read()
    for index in range(FILE_COUNT):
        s3.put_content(f"coverage/{index}.parquet", content)


def run_scenario() -> None:
    s3.start_default_cluster()
    store_dataset(1)
    if not s3.IS_CONTROL:
        run_pyarrow("read", FILE_COUNT)
    store_dataset(2)
    failure_count = 0
    while (result := run_pyarrow("scan", must_succeed=False)).returncode != 0 and failure_count < SCAN_LIMIT:
        failure_count += 1
    cluster.check_value("scans that got 412 after the last overwrite", failure_count, 0)
    cluster.check_value("sum of the last scan", result.stdout.strip(), str(2 * FILE_COUNT))


cluster.run_test(run_scenario)
