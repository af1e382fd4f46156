"""An idle Reader keeps up to 32 MiB after scattered calls of ReadAt, outside the client's memory budget.

Trigger: a program keeps Readers open and reads scattered ranges of about 1 MB, as a reader of Parquet, HDF5 or Zarr shards does.
Here 64 Readers make 32 calls each, with WithMemoryLimit(16 MiB).

Result: the live heap is 1.75 GiB, and grows by 28 MiB with each further Reader. The mount reads through ReadAt too.
It shows in every run. CONTROL=1 reads the same number of bytes in sequence.

Cause: a sequence keeps each extent until all its bytes are consumed (extentReader.releaseExtent), and a range that is not aligned
to 64 KiB never consumes its first and last chunk. So each of a Reader's 32 sequences keeps a whole extent of up to 1 MiB.
A required extent takes neither a reservation nor a slot of memoryBudget.largeReaders (planRead), and no timer discards it.
"""

import os
import subprocess
from pathlib import Path

import cluster
import mount_support

DIRECTORY = Path(__file__).resolve().parent
READER_COUNT = 64
# Twice the documented 2 MiB for each Reader, the budget, and the rest of the program.
LIMIT_MIB = 4 * READER_COUNT + 16 + 64


def run_scenario():
    program = os.path.abspath("read_at_program")
    cluster.run_command("sh", str(DIRECTORY.parent / "build.sh"), str(DIRECTORY / "read_at_program"), program)
    mount_support.start_default_cluster()
    mount_support.write_files(".", {"table": 129 * cluster.MIB})
    mount_support.require_cli("put", "table", "runs/table")
    stride_bytes = 900_000 if mount_support.is_control_run() else 4 * cluster.MIB
    output = subprocess.check_output([program, "cluster/client.toml", "table", str(READER_COUNT), str(stride_bytes)], timeout=200)
    heap_mib = int(output)
    cluster.check_condition(f"live heap in MiB with {READER_COUNT} idle Readers", heap_mib <= LIMIT_MIB, f"<= {LIMIT_MIB}", heap_mib)


cluster.run_test(run_scenario)
