"""Exercises boto3. Usage: check_boto3.py BUCKET ENDPOINT_URL SECOND_ENDPOINT_URL"""

import hashlib
import io
import os
import sys
import unittest
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import boto3
import urllib3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET, ENDPOINT_URL, SECOND_ENDPOINT_URL = sys.argv[1:]
PART_SIZE = 5 << 20


def create_client(endpoint_url: str = ENDPOINT_URL, **options: Any) -> Any:
    return boto3.client("s3", endpoint_url=endpoint_url, config=Config(**options))


def read_object(client: Any, key: str, **options: Any) -> bytes:
    return bytes(client.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read())


class Boto3Test(unittest.TestCase):
    def setUp(self) -> None:
        self.client = create_client()
        self.second_client = create_client(SECOND_ENDPOINT_URL)

    @contextmanager
    def expect_error(self, code: str) -> Iterator[None]:
        with self.assertRaises(ClientError) as caught:
            yield
        self.assertEqual(caught.exception.response["Error"]["Code"], code)

    def test_stores_no_framing(self) -> None:
        self.client.upload_fileobj(io.BytesIO(b"one line\n"), BUCKET, "line.txt")
        response = self.client.get_object(Bucket=BUCKET, Key="line.txt")
        self.assertEqual(response["Body"].read(), b"one line\n")
        self.assertNotIn("ContentEncoding", response)
        self.assertIn("ChecksumCRC32", response)
        etag = hashlib.md5(b"one line\n").hexdigest()
        self.assertEqual(response["ETag"], f'"{etag}"')

    def test_puts_after_empty_object(self) -> None:
        # Without retries, a stalled second request is an error.
        self.client.put_object(Bucket=BUCKET, Key="_SUCCESS", Body=b"")
        self.client.put_object(Bucket=BUCKET, Key="next", Body=b"content")
        self.assertEqual(read_object(self.client, "_SUCCESS"), b"")
        self.assertEqual(read_object(self.client, "next"), b"content")

    def test_transfers_in_parts_with_checksums(self) -> None:
        content = os.urandom(20 << 20)
        for algorithm in ("CRC32", "SHA1", "SHA256"):
            arguments = {"ChecksumAlgorithm": algorithm}
            self.client.upload_fileobj(io.BytesIO(content), BUCKET, "large", arguments)
            download = io.BytesIO()
            self.second_client.download_fileobj(BUCKET, "large", download)
            self.assertTrue(download.getvalue() == content)
        suffix = read_object(self.client, "large", Range="bytes=-10")
        self.assertEqual(suffix, content[-10:])

    def test_one_upload_uses_two_gateways(self) -> None:
        target = {"Bucket": BUCKET, "Key": "parts"}
        target["UploadId"] = self.client.create_multipart_upload(**target)["UploadId"]
        contents = [os.urandom(PART_SIZE), b"end"]
        parts = []
        for index, client in enumerate((self.second_client, self.client)):
            part = client.upload_part(PartNumber=index + 1, Body=contents[index], **target)
            parts.append({"PartNumber": index + 1, "ETag": part["ETag"]})
        self.second_client.complete_multipart_upload(MultipartUpload={"Parts": parts}, **target)
        self.assertTrue(read_object(self.client, "parts") == b"".join(contents))

    def test_conditional_puts_have_one_winner(self) -> None:
        def put_if_absent(index: int) -> int:
            client = (self.client, self.second_client)[index % 2]
            try:
                client.put_object(Bucket=BUCKET, Key="race", Body=b"%d" % index, IfNoneMatch="*")
            except ClientError as error:
                return int(error.response["ResponseMetadata"]["HTTPStatusCode"])
            return 200

        with ThreadPoolExecutor(16) as executor:
            statuses = list(executor.map(put_if_absent, range(16)))
        self.assertEqual(sorted(statuses), [200] + [412] * 15)
        self.assertEqual(read_object(self.client, "race"), b"%d" % statuses.index(200))

    def test_retry_does_not_lose_to_itself(self) -> None:
        statuses = []

        def discard_first_response(response: Any, attempts: int, **_: Any) -> int | None:
            statuses.append(response[0].status_code)
            return 0 if attempts == 1 else None  # A number is the delay before a retry.

        self.client.meta.events.register_first("needs-retry.s3.PutObject", discard_first_response)
        self.client.put_object(Bucket=BUCKET, Key="retried", Body=b"once", IfNoneMatch="*")
        self.assertEqual(statuses, [200, 200])
        with self.expect_error("PreconditionFailed"):
            self.second_client.put_object(Bucket=BUCKET, Key="retried", Body=b"once", IfNoneMatch="*")

    def test_presigned_urls(self) -> None:
        target = {"Bucket": BUCKET, "Key": "presigned a+b"}
        for parameter, client in (
            ("AWSAccessKeyId", self.client),
            ("X-Amz-Signature", create_client(signature_version="s3v4")),
        ):
            url = client.generate_presigned_url("put_object", target | {"ContentType": "text/plain"})
            self.assertIn(parameter, url)
            request = urllib.request.Request(url, parameter.encode(), {"Content-Type": "text/plain"}, method="PUT")
            urllib.request.urlopen(request).close()
            with urllib.request.urlopen(client.generate_presigned_url("get_object", target)) as response:
                self.assertEqual(response.read(), parameter.encode())

    def test_presigned_forms(self) -> None:
        for client in (self.client, create_client(signature_version="s3v4")):
            content = os.urandom(100)
            form = client.generate_presigned_post(BUCKET, "inbox/${filename}")
            response = urllib3.request("POST", form["url"], fields=form["fields"] | {"file": ("a.csv", content)})
            self.assertEqual(response.status, 204, response.data)
            self.assertEqual(read_object(client, "inbox/a.csv"), content)

    def test_lists_and_deletes_opaque_keys(self) -> None:
        keys = sorted(f"keys/{name}" for name in ("a", "a/", "a//b", "a/../b", "a+b c", "%41", "<&>"))
        for key in keys:
            self.client.put_object(Bucket=BUCKET, Key=key, Metadata={"run-id": "7"})
        self.assertEqual(self.client.head_object(Bucket=BUCKET, Key=keys[0])["Metadata"], {"run-id": "7"})
        for operation in ("list_objects", "list_objects_v2"):
            pages = self.client.get_paginator(operation).paginate(Bucket=BUCKET, Prefix="keys/", MaxKeys=2)
            self.assertEqual([entry["Key"] for page in pages for entry in page["Contents"]], keys)
        self.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
        self.assertEqual(self.client.list_objects_v2(Bucket=BUCKET, Prefix="keys/")["KeyCount"], 0)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
