"""Exercises pyarrow, which uses the AWS C++ SDK. Usage: check_pyarrow.py BUCKET WRITE_ONCE_BUCKET ENDPOINT_URL"""

import multiprocessing
import os
import sys
import unittest
from collections.abc import Callable
from typing import Any

from pyarrow import dataset, fs, table

BUCKET, WRITE_ONCE_BUCKET, ENDPOINT_URL = sys.argv[1:]


def create_store() -> Any:
    # With allow_delayed_open, a small file is written with one PutObject on the calling thread.
    return fs.S3FileSystem(
        endpoint_override=ENDPOINT_URL,
        region="eu-west-2",
        tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE"),
        allow_delayed_open=True,
        background_writes=False,
    )


def write_file(path: str, content: bytes) -> None:
    with create_store().open_output_stream(path) as file:
        file.write(content)


def read_file(path: str) -> bytes:
    with create_store().open_input_file(path) as file:
        return bytes(file.read())


def delete_file(path: str) -> None:
    create_store().delete_file(path)


class ForkTest(unittest.TestCase):
    """Children that are forked from the same state send the same invocation IDs."""

    def setUp(self) -> None:
        self.path = f"{BUCKET}/{self.id()}"
        # The first request seeds the generator that the children inherit.
        write_file(self.path, b"parent")

    def run_forked(self, function: Callable[..., None], *arguments: Any) -> None:
        child = multiprocessing.get_context("fork").Process(target=function, args=arguments)
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)

    def test_each_delete_takes_effect(self) -> None:
        self.run_forked(delete_file, self.path)
        self.run_forked(write_file, self.path, b"child")
        self.run_forked(delete_file, self.path)
        self.assertEqual(create_store().get_file_info(self.path).type, fs.FileType.NotFound)

    def test_each_put_takes_effect(self) -> None:
        self.run_forked(write_file, self.path, b"child")
        self.run_forked(delete_file, self.path)
        self.run_forked(write_file, self.path, b"child")
        self.assertEqual(read_file(self.path), b"child")


class DatasetTest(unittest.TestCase):
    def test_repeats_directory_markers_in_write_once_bucket(self) -> None:
        store = create_store()
        path = f"{WRITE_ONCE_BUCKET}/depths"
        rows = table({"lane": [1, 2], "depth": [30, 40]})
        options = {"filesystem": store, "format": "parquet"}
        for run in ("a", "b"):
            appending = {"basename_template": run + "{i}", "existing_data_behavior": "overwrite_or_ignore"}
            dataset.write_dataset(rows, path, partitioning=["lane"], **appending, **options)
        self.assertEqual(dataset.dataset(path, **options).count_rows(), 4)
        store.delete_dir(path)
        dataset.write_dataset(rows, path, partitioning=["lane"], **options)
        self.assertEqual(dataset.dataset(path, **options).count_rows(), 2)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
