"""The mount keeps 8 MiB of unrequested read-ahead for each file that a job holds open, without a bound.

Trigger: a job opens the samples of a run in the order of their names, and keeps them open, as `samtools merge -R`,
`samtools mpileup -r` or `bcftools merge -r` do. It reads the header of each data file, and the whole index beside it.

Result: the job reads 64 KiB of each data file. The mount fetches the first 8 MiB of each, and holds them until the file is closed:
1.45 GiB for the 160 files here, and so 9 GiB for 1,000 samples. It shows in every run.
`samtools mpileup -r` of 100 BAM files took the mount to 959 MiB in ascending order, and to 60 MiB in descending order.
CONTROL=1 opens the same files in descending order, which starts no walk.

Cause: each whole index file raises walk.fileCount (advanceWalk), so fetchAhead calls objectio.StartReadAhead for the data files.
Those extents count as required, and take no reservation (extentReader.startFetch). walk.releaseFiles subtracts a file from
aheadBytes at its first read, but its extents stay queued while any descriptor or mapping holds the File.
"""

import os
import time

import cluster
import mount_support

SAMPLE_COUNT = 160
SAMPLE_BYTES = 9 * cluster.MIB
HEADER_BYTES = 64 * cluster.KIB
# The budget, the walks, and the garbage collector's share.
LIMIT_MIB = 900


def run_scenario():
    mount_support.start_default_cluster()
    mount_support.write_files("template", {"bam": SAMPLE_BYTES, "bai": 20_000})
    names = [f"sample-{index:04}.bam" for index in range(SAMPLE_COUNT)]
    os.mkdir("source")
    for name in names:
        os.link("template/bam", f"source/{name}")
        os.link("template/bai", f"source/{name}.bai")
    mount_support.require_cli("publish", "source", "runs/42")
    directory = mount_support.start_mount("runs", "mount-point")
    descriptors = []
    for name in sorted(names, reverse=mount_support.is_control_run()):
        descriptors.append(os.open(f"{directory}/42/{name}", os.O_RDONLY))
        os.read(descriptors[-1], HEADER_BYTES)
        mount_support.read_file(f"{directory}/42/{name}.bai")
    # An idle walk ends after 10 s.
    time.sleep(20)
    resident_mib = mount_support.get_resident_mib(cluster.processes["mount"])
    description = f"resident MiB of the idle mount with {SAMPLE_COUNT} open files"
    cluster.check_condition(description, resident_mib <= LIMIT_MIB, f"<= {LIMIT_MIB}", resident_mib)


cluster.run_test(run_scenario, needs_mounts=True)
