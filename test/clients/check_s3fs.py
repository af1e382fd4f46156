"""Exercises s3fs, and leaves only log.txt. Usage: check_s3fs.py BUCKET ENDPOINT_URL"""

import os
import sys
import unittest

import s3fs
from s3fs.utils import FileExpired

BUCKET, ENDPOINT_URL = sys.argv[1:]
BLOCK_SIZE = 5 << 20


class S3FSTest(unittest.TestCase):
    def setUp(self) -> None:
        self.store = s3fs.S3FileSystem(endpoint_url=ENDPOINT_URL, use_listings_cache=False)

    def test_streams_seeks_and_copies(self) -> None:
        content = os.urandom(12 << 20)
        with self.store.open(f"{BUCKET}/run/reads.bam", "wb", block_size=BLOCK_SIZE) as file:
            for offset in range(0, len(content), 1 << 20):
                file.write(content[offset : offset + (1 << 20)])
        self.store.copy(f"{BUCKET}/run/reads.bam", f"{BUCKET}/run/1/copy.bam")
        with self.store.open(f"{BUCKET}/run/1/copy.bam", block_size=BLOCK_SIZE) as file:
            file.seek(7_000_000)
            self.assertEqual(file.read(100), content[7_000_000:7_000_100])
            file.seek(0)
            self.assertTrue(file.read() == content)
        expected_paths = [f"{BUCKET}/run/1/copy.bam", f"{BUCKET}/run/reads.bam"]
        self.assertEqual(self.store.glob(f"{BUCKET}/run/**/*.bam"), expected_paths)
        self.store.rm(f"{BUCKET}/run", recursive=True)
        self.assertFalse(self.store.exists(f"{BUCKET}/run"))

    def test_appends(self) -> None:
        for line in (b"first\n", b"second\n"):
            with self.store.open(f"{BUCKET}/log.txt", "ab") as file:
                file.write(line)
        self.assertEqual(self.store.cat(f"{BUCKET}/log.txt"), b"first\nsecond\n")

    def test_overwrite_fails_an_open_read(self) -> None:
        path = f"{BUCKET}/latest"
        self.store.pipe(path, b"old content")
        with self.store.open(path, cache_type="none") as file:
            self.assertEqual(file.read(3), b"old")
            self.store.pipe(path, b"new content")
            with self.assertRaises(FileExpired):
                file.read()
        self.store.rm(path)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
