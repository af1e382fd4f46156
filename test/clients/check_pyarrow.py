"""Exercises pyarrow, which uses the AWS C++ SDK. Usage: check_pyarrow.py BUCKET ENDPOINT_URL"""

import multiprocessing
import os
import sys
import unittest
from collections.abc import Callable
from typing import Any

from pyarrow import fs

BUCKET, ENDPOINT_URL = sys.argv[1:]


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


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
