"""The mount keeps the whole content of each small file in its own heap for as long as a job has the file open or mapped.

Trigger: a job maps the files of a run in the order of their names, reads them, and keeps the mappings, as numpy.load with
mmap_mode does. The files are below 1 MiB.

Result: the mount's heap holds a second copy of every file, which the kernel cannot reclaim: 1.3 GiB for the 1,500 files here,
and up to 64 GiB for each process with the default vm.max_map_count. It shows in every run.
CONTROL=1 maps the same files in descending order, which starts no walk.

Cause: fetchAhead stores the bytes in File.content, which lasts until the File's last user closes it. It counts toward
walk.aheadBytes only until the first read.
"""

import mmap
import os
import resource
import time

import cluster
import mount_support

FILE_COUNT = 1500
FILE_BYTES = 900 * cluster.KIB
# The budget, the walks, and the garbage collector's share.
LIMIT_MIB = 900


def run_scenario():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mount_support.start_default_cluster()
    mount_support.write_files(".", {"template": FILE_BYTES})
    content = mount_support.read_file("template")
    names = [f"tile-{index:05}.npy" for index in range(FILE_COUNT)]
    os.mkdir("source")
    for name in names:
        os.link("template", f"source/{name}")
    mount_support.require_cli("publish", "source", "runs/42")
    directory = mount_support.start_mount("runs", "mount-point")
    mappings = []
    for name in sorted(names, reverse=mount_support.is_control_run()):
        with open(f"{directory}/42/{name}", "rb") as source:
            mappings.append(mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ))
        if mappings[-1][:] != content:
            raise RuntimeError(f"{name} has other content")
    # An idle walk ends after 10 s.
    time.sleep(20)
    resident_mib = mount_support.get_resident_mib(cluster.processes["mount"])
    description = f"resident MiB of the idle mount with {FILE_COUNT} mapped files"
    cluster.check_condition(description, resident_mib <= LIMIT_MIB, f"<= {LIMIT_MIB}", resident_mib)


cluster.run_test(run_scenario, needs_mounts=True)
