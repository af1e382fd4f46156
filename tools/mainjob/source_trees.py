"""The directory trees that are published. Their content depends only on the name of their shape."""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from machine import MIB, Machine

MARKER_NAME = "CopyComplete.txt"


class Shape(NamedTuple):
    file_count: int
    # The parameters of the lognormal distribution of those files' sizes.
    median_bytes: int
    sigma: float
    files_per_directory: int
    # The sizes of further files.
    large_sizes_mib: tuple[int, ...] = ()


SHAPES = {
    "small": Shape(300, 12_000, 1.5, 30),
    "medium": Shape(2_000, 10_000, 1.5, 40),
    "reads": Shape(200, 12_000, 1.5, 30, (10, 20, 40, 50)),
    "tiles": Shape(20_000, 6_000, 1.0, 100),
    "index": Shape(10_000, 60, 0.5, 100),
}


def get_source_directory(machine: Machine, shape_name: str) -> Path:
    return machine.data_directory / "sources" / shape_name


def create_source_tree(shape_name: str, directory: Path) -> None:
    shape, generator = SHAPES[shape_name], random.Random(shape_name)
    sizes = [
        min(int(shape.median_bytes * generator.lognormvariate(0, shape.sigma)), 4 * MIB)
        for _ in range(shape.file_count)
    ]
    for index, size in enumerate(sizes + [size_mib * MIB for size_mib in shape.large_sizes_mib]):
        directory_index = index // shape.files_per_directory
        path = directory / f"Data/L{directory_index % 4}/C{directory_index:04}/s_{index:05}.bcl"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(size))
    (directory / MARKER_NAME).write_text(shape_name)


def write_instrument_directory(source_directory: Path, directory: Path) -> None:
    """Copy source_directory to directory while a publisher runs, with the marker last."""
    subprocess.run(["cp", "-r", source_directory / "Data", directory], check=True)
    time.sleep(1)
    shutil.copy(source_directory / MARKER_NAME, directory / "marker.tmp")
    os.rename(directory / "marker.tmp", directory / MARKER_NAME)
