"""A storage server does not lock data_directory when its first disk returns after an online replacement.

CONTROL=1 only remounts the first disk.
"""

import fcntl
import os

import cluster

MOUNT_POINT = "data/storage-1"
DATA_DIRECTORY = f"{MOUNT_POINT}/cpstore"


def is_directory_locked() -> bool:
    with open(f"{DATA_DIRECTORY}/LOCK", "r+b") as lock_file:
        try:
            fcntl.lockf(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def run_scenario() -> None:
    cluster.mount_tmpfs(MOUNT_POINT, 256)
    cluster.start_cluster([{cluster.create_disk_directory(f"disk-{index}"): "flash"} for index in range(6)])
    assert is_directory_locked()
    os.mkdir("first")
    cluster.run_command("mount", "--bind", MOUNT_POINT, "first")
    cluster.mount_points.append(os.path.abspath("first"))
    cluster.run_command("umount", "--lazy", MOUNT_POINT)
    if os.environ.get("CONTROL") != "1":
        cluster.mount_tmpfs(MOUNT_POINT, 256)
        assert cluster.wait_until(lambda: os.path.exists(f"{DATA_DIRECTORY}/agent/witness"), 60)
        cluster.run_command("umount", "--lazy", MOUNT_POINT)
    cluster.run_command("mount", "--bind", "first", MOUNT_POINT)
    cluster.check_value("data_directory is locked", cluster.wait_until(is_directory_locked, 10), True)


cluster.run_test(run_scenario, needs_mounts=True)
