"""Creates what a client machine needs for a load: the source trees, the bucket and the access keys."""

import os
import subprocess
import time

from machine import BUCKET, Machine
from source_trees import MARKER_NAME, SHAPES, create_source_tree, get_source_directory


def prepare_client(machine: Machine, keys_per_grant: int) -> None:
    for shape_name in SHAPES:
        directory = get_source_directory(machine, shape_name)
        if not (directory / MARKER_NAME).exists():
            create_source_tree(shape_name, directory)
    os.sync()
    admin_command = [str(machine.cpstore_path), "--config", str(machine.admin_config_path)]
    if machine.index == 0:
        subprocess.run([*admin_command, "status", "--wait", "120s"], stdout=subprocess.DEVNULL, check=True)
        subprocess.run([*admin_command, "bucket", "create", BUCKET], check=True)
    machine.wait_for_hosts(machine.layout["client"])
    start_time = time.time()
    for grant in ("read", "create", "write"):
        flags = [f"--{grant}", BUCKET] + (["--read", BUCKET] if grant == "write" else [])
        for index in range(keys_per_grant):
            name, path = f"{grant}-{machine.index}-{index}", machine.state_directory / f"{grant}-{index}.toml"
            command = [*admin_command, "key", "create", name, *flags, "--output", str(path)]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    print(f"keys in {time.time() - start_time:.1f} s")
