"""Checks the S3 gateway with boto3. TestGatewayWithBoto3 runs this file and sets the AWS_* variables."""

import base64
import concurrent.futures
import datetime
import hashlib
import io
import os
import unittest
import urllib.error
import urllib.request
import uuid
import zlib

import boto3
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20
HELLO_ETAG = '"5d41402abc4b2a76b9719d911017c592"'
EMPTY_ETAG = '"d41d8cd98f00b204e9800998ecf8427e"'


def create_client(**arguments):
    config = Config(signature_version="s3v4", s3={"addressing_style": "path"}, max_pool_connections=32)
    return boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"], config=config, **arguments)


def encode_crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4, "big")).decode()


class GatewayTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.s3 = create_client()

    def setUp(self):
        self.bucket = f"boto3-{uuid.uuid4().hex}"
        self.s3.create_bucket(Bucket=self.bucket)

    def put_object(self, key, body=b"hello", **arguments):
        return self.s3.put_object(Bucket=self.bucket, Key=key, Body=body, **arguments)

    def get_object(self, key, **arguments):
        return self.s3.get_object(Bucket=self.bucket, Key=key, **arguments)

    def read_object(self, key, **arguments):
        return self.get_object(key, **arguments)["Body"].read()

    def head_object(self, key, **arguments):
        return self.s3.head_object(Bucket=self.bucket, Key=key, **arguments)

    def list_keys(self, operation="list_objects_v2", **arguments):
        """Lists one entry per page, so that the order of keys and prefixes is that of the gateway."""
        keys = []
        for page in self.s3.get_paginator(operation).paginate(Bucket=self.bucket, MaxKeys=1, **arguments):
            keys += [entry["Key"] for entry in page.get("Contents", [])]
            keys += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
        return keys

    def create_upload(self, key, **arguments):
        response = self.s3.create_multipart_upload(Bucket=self.bucket, Key=key, **arguments)
        return {"Bucket": self.bucket, "Key": key, "UploadId": response["UploadId"]}

    def upload_part(self, upload, number, body):
        return {"PartNumber": number, "ETag": self.s3.upload_part(PartNumber=number, Body=body, **upload)["ETag"]}

    def assert_error(self, expected_status, expected_code, function, *positional, **arguments):
        with self.assertRaises(ClientError) as raised:
            function(*positional, **arguments)
        response = raised.exception.response
        self.assertEqual((response["ResponseMetadata"]["HTTPStatusCode"], response["Error"]["Code"]), (expected_status, expected_code))

    def test_default_checksum_round_trip(self):
        body = os.urandom(3 * MIB + 1)
        self.assertEqual(self.put_object("large", body)["ChecksumCRC32"], encode_crc32(body))
        response = self.get_object("large")
        self.assertEqual(response["Body"].read(), body)
        self.assertEqual(response["ChecksumCRC32"], encode_crc32(body))
        self.assertNotIn("ContentEncoding", response)

    def test_wrong_checksum_stores_nothing(self):
        self.put_object("existing")
        wrong_md5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()
        for key in ("existing", "absent"):
            for checksum in ({"ChecksumCRC32": encode_crc32(b"other")}, {"ContentMD5": wrong_md5}):
                self.assert_error(400, "BadDigest", self.put_object, key, b"changed", **checksum)
        self.assertEqual(self.read_object("existing"), b"hello")
        self.assertEqual(self.list_keys(), ["existing"])

    def test_empty_bodies(self):
        for key in ("empty", "test1/"):
            self.assertEqual(self.put_object(key, b"")["ETag"], EMPTY_ETAG)
            for response in (self.head_object(key), self.get_object(key)):
                self.assertEqual((response["ContentLength"], response["ETag"]), (0, EMPTY_ETAG))
                self.assertLess(abs(datetime.datetime.now(datetime.timezone.utc) - response["LastModified"]), datetime.timedelta(hours=1))
        self.assertEqual(self.list_keys(), ["empty", "test1/"])
        self.assertEqual(self.list_keys(Delimiter="/"), ["empty", "test1/"])
        self.assertEqual(self.list_keys(Prefix="test1/", Delimiter="/"), ["test1/"])

    def test_listing_order(self):
        self.assertEqual(self.s3.list_objects_v2(Bucket=self.bucket)["KeyCount"], 0)
        for key in ("012350", "012345", "a/1", "a.txt", "a-a/1"):
            self.put_object(key)
        for operation in ("list_objects", "list_objects_v2"):
            self.assertEqual(self.list_keys(operation), ["012345", "012350", "a-a/1", "a.txt", "a/1"])
            self.assertEqual(self.list_keys(operation, Prefix="0123"), ["012345", "012350"])
            self.assertEqual(self.list_keys(operation, Prefix="a", Delimiter="/"), ["a-a/", "a.txt", "a/"])
            self.assertEqual(self.list_keys(operation, Prefix="a", Delimiter="-"), ["a-", "a.txt", "a/1"])

    def test_new_listing_sees_acknowledged_write(self):
        self.put_object("a")
        self.put_object("c")
        self.assertTrue(self.s3.list_objects_v2(Bucket=self.bucket, MaxKeys=1)["IsTruncated"])
        self.put_object("b")
        self.assertEqual(self.list_keys(StartAfter="a"), ["b", "c"])
        self.assertEqual(self.list_keys(), ["a", "b", "c"])

    def test_unusual_keys(self):
        keys = ["a b+c%20&<x>?#=", "a//b", "/leading", "dot/./../x", "ünï/文書", "line\nbreak", "k" * 1024]
        for key in keys:
            self.put_object(key, key.encode())
            self.s3.copy_object(Bucket=self.bucket, Key="copy", CopySource={"Bucket": self.bucket, "Key": key})
            self.assertEqual((self.read_object(key), self.read_object("copy")), (key.encode(), key.encode()))
        self.assertEqual(self.list_keys(), sorted(keys + ["copy"], key=str.encode))
        self.assert_error(400, "KeyTooLongError", self.put_object, "k" * 1025)

    def test_metadata_and_copy(self):
        attributes = {"ContentType": "text/x-test", "CacheControl": "no-cache", "Metadata": {"case-id": "A 17"}}
        self.put_object("source", **attributes)
        source = {"Bucket": self.bucket, "CopySource": f"{self.bucket}/source"}
        self.assertEqual(self.s3.copy_object(Key="copy", **source)["CopyObjectResult"]["ETag"], HELLO_ETAG)
        for response in (self.head_object("source"), self.get_object("copy")):
            self.assertEqual({name: response[name] for name in attributes}, attributes)
        self.s3.copy_object(Key="source", MetadataDirective="REPLACE", Metadata={"new": "1"}, **source)
        self.assertEqual(self.head_object("source")["Metadata"], {"new": "1"})
        self.assert_error(412, "PreconditionFailed", self.s3.copy_object, Key="other", CopySourceIfMatch=EMPTY_ETAG, **source)
        self.assert_error(412, "PreconditionFailed", self.s3.copy_object, Key="copy", IfNoneMatch="*", **source)
        self.assert_error(400, "MetadataTooLarge", self.put_object, "other", Metadata={"large": "x" * 5000})

    def test_ranges(self):
        self.put_object("key")
        for byte_range, expected in {"1-3": b"ell", "3-": b"lo", "-2": b"lo", "-99": b"hello", f"0-{2**63 - 1}": b"hello", "4-4": b"o"}.items():
            self.assertEqual(self.read_object("key", Range=f"bytes={byte_range}"), expected)
            self.assertEqual(self.head_object("key", Range=f"bytes={byte_range}")["ContentLength"], len(expected))
        self.assertEqual(self.get_object("key", Range="bytes=1-3")["ContentRange"], "bytes 1-3/5")
        for byte_range in ("5-", "9-12", "-0"):
            self.assert_error(416, "InvalidRange", self.get_object, "key", Range=f"bytes={byte_range}")

    def test_read_conditions(self):
        self.put_object("key")
        modified_at = self.head_object("key")["LastModified"]
        self.assertEqual(self.read_object("key", IfMatch=HELLO_ETAG), b"hello")
        self.assert_error(412, "PreconditionFailed", self.get_object, "key", IfMatch=EMPTY_ETAG)
        self.assert_error(412, "412", self.head_object, "key", IfUnmodifiedSince=modified_at - datetime.timedelta(seconds=1))
        self.assert_error(304, "304", self.get_object, "key", IfNoneMatch=HELLO_ETAG)
        self.assert_error(304, "304", self.head_object, "key", IfModifiedSince=modified_at)

    def test_write_conditions(self):
        self.assert_error(404, "NoSuchKey", self.put_object, "key", IfMatch=HELLO_ETAG)
        self.put_object("key", IfNoneMatch="*")
        self.assert_error(412, "PreconditionFailed", self.put_object, "key", b"other", IfNoneMatch="*")
        self.assert_error(412, "PreconditionFailed", self.put_object, "key", b"other", IfMatch=EMPTY_ETAG)

        def attempt_swap(index):
            try:
                self.put_object("key", b"%d" % index, IfMatch=HELLO_ETAG)
                return [b"%d" % index]
            except ClientError as error:
                self.assertEqual(error.response["Error"]["Code"], "PreconditionFailed")
                return []

        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            applied_bodies = sum(executor.map(attempt_swap, range(8)), [])
        self.assertEqual(applied_bodies, [self.read_object("key")])

    def test_buckets_and_deletes(self):
        self.assertIn(self.bucket, [bucket["Name"] for bucket in self.s3.list_buckets()["Buckets"]])
        self.assertIsNone(self.s3.get_bucket_location(Bucket=self.bucket)["LocationConstraint"])
        for key in "abc":
            self.put_object(key)
        self.assert_error(409, "BucketNotEmpty", self.s3.delete_bucket, Bucket=self.bucket)
        for _ in range(2):
            self.s3.delete_object(Bucket=self.bucket, Key="a")
        self.assert_error(404, "NoSuchKey", self.get_object, "a")
        response = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": key} for key in "abc"]})
        self.assertEqual([entry["Key"] for entry in response["Deleted"]], list("abc"))
        self.s3.head_bucket(Bucket=self.bucket)
        self.s3.delete_bucket(Bucket=self.bucket)
        self.assert_error(404, "404", self.s3.head_bucket, Bucket=self.bucket)
        self.assert_error(404, "NoSuchBucket", self.s3.delete_bucket, Bucket=self.bucket)
        self.assert_error(404, "NoSuchBucket", self.put_object, "a")
        self.assert_error(404, "NoSuchBucket", self.get_object, "a")
        self.assert_error(404, "NoSuchBucket", self.list_keys)

    def test_presigned_urls(self):
        parameters = {"Bucket": self.bucket, "Key": "pre signed"}
        upload_url = self.s3.generate_presigned_url("put_object", parameters)
        urllib.request.urlopen(urllib.request.Request(upload_url, b"hello", method="PUT")).close()
        download_url = self.s3.generate_presigned_url("get_object", parameters)
        with urllib.request.urlopen(download_url) as response:
            self.assertEqual(response.read(), b"hello")
        with self.assertRaises(urllib.error.HTTPError) as raised:
            urllib.request.urlopen(download_url.replace("pre%20signed", "other"))
        self.assertEqual(raised.exception.code, 403)

    def test_wrong_credentials(self):
        access_key = os.environ["AWS_ACCESS_KEY_ID"]
        self.assert_error(403, "SignatureDoesNotMatch", create_client(aws_access_key_id=access_key, aws_secret_access_key="wrong").list_buckets)
        self.assert_error(403, "InvalidAccessKeyId", create_client(aws_access_key_id="unknown", aws_secret_access_key="wrong").list_buckets)

    def test_managed_multipart_transfer(self):
        body = os.urandom(17 * MIB + 3)
        config = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB)
        self.s3.upload_fileobj(io.BytesIO(body), self.bucket, "large", Config=config)
        self.s3.copy({"Bucket": self.bucket, "Key": "large"}, self.bucket, "copy", Config=config)
        part_digests = b"".join(hashlib.md5(body[offset : offset + 5 * MIB]).digest() for offset in range(0, len(body), 5 * MIB))
        expected_etag = f'"{hashlib.md5(part_digests).hexdigest()}-4"'
        self.assertEqual(self.head_object("large")["ETag"], expected_etag)
        self.assertEqual([entry["ETag"] for entry in self.s3.list_objects_v2(Bucket=self.bucket)["Contents"]], [expected_etag] * 2)
        download = io.BytesIO()
        self.s3.download_fileobj(self.bucket, "copy", download, Config=config)
        self.assertEqual(download.getvalue(), body)
        self.put_object("large", IfMatch=expected_etag)

    def test_parts_out_of_order(self):
        self.put_object("source")
        upload = self.create_upload("key", ContentType="text/x-test")
        last = self.upload_part(upload, 9, b"last")
        self.upload_part(upload, 1, b"replaced")
        first = self.upload_part(upload, 1, b"first")
        self.upload_part(upload, 7, b"unused")
        copied = self.s3.upload_part_copy(PartNumber=4, CopySource=f"{self.bucket}/source", CopySourceRange="bytes=1-3", **upload)
        parts = [first, {"PartNumber": 4, "ETag": copied["CopyPartResult"]["ETag"]}, last]

        pages = self.s3.get_paginator("list_parts").paginate(MaxParts=1, **upload)
        self.assertEqual([(part["PartNumber"], part["Size"]) for page in pages for part in page["Parts"]], [(1, 5), (4, 3), (7, 6), (9, 4)])
        self.assertNotIn("Parts", self.s3.list_parts(PartNumberMarker=5000, **upload))

        complete_upload = self.s3.complete_multipart_upload
        self.assert_error(400, "InvalidPartOrder", complete_upload, MultipartUpload={"Parts": parts[::-1]}, **upload)
        self.assert_error(400, "InvalidPart", complete_upload, MultipartUpload={"Parts": [{**first, "ETag": EMPTY_ETAG}]}, **upload)
        self.assert_error(404, "NoSuchKey", self.get_object, "key")
        request = {"MultipartUpload": {"Parts": parts}, "ChecksumType": "FULL_OBJECT", **upload}
        self.assert_error(400, "BadDigest", complete_upload, ChecksumCRC32=encode_crc32(b"other"), **request)
        etags = {complete_upload(ChecksumCRC32=encode_crc32(b"firstelllast"), **request)["ETag"] for _ in range(2)}
        response = self.get_object("key")
        self.assertEqual((response["Body"].read(), response["ContentType"], {response["ETag"]}), (b"firstelllast", "text/x-test", etags))

    def test_abort(self):
        upload = self.create_upload("key")
        self.upload_part(upload, 1, b"part")
        self.s3.abort_multipart_upload(**upload)
        self.assert_error(404, "NoSuchUpload", self.s3.list_parts, **upload)
        self.assert_error(404, "NoSuchUpload", self.upload_part, upload, 2, b"part")
        self.assertEqual(self.list_keys(), [])

    def test_objects_have_no_tags(self):
        self.put_object("key")
        self.assertEqual(self.s3.get_object_tagging(Bucket=self.bucket, Key="key")["TagSet"], [])
        self.assert_error(404, "NoSuchKey", self.s3.get_object_tagging, Bucket=self.bucket, Key="absent")

    def test_other_calls_are_not_implemented(self):
        self.put_object("key")
        for function, arguments in [
            (self.s3.get_bucket_acl, {}),
            (self.s3.get_bucket_versioning, {}),
            (self.s3.list_object_versions, {}),
            (self.s3.list_multipart_uploads, {}),
            (self.s3.delete_bucket_policy, {}),
            (self.s3.delete_object_tagging, {"Key": "key"}),
            (self.s3.delete_object, {"Key": "key", "VersionId": "1"}),
            (self.s3.delete_object, {"Key": "key", "IfMatch": HELLO_ETAG}),
            (self.s3.put_object_acl, {"Key": "key", "ACL": "private"}),
            (self.s3.put_object, {"Key": "key", "ACL": "public-read"}),
            (self.s3.put_object, {"Key": "key", "Tagging": "a=b"}),
        ]:
            with self.subTest(function=function.__name__, arguments=arguments):
                self.assert_error(501, "NotImplemented", function, Bucket=self.bucket, **arguments)
        self.assertEqual(self.read_object("key"), b"hello")


if __name__ == "__main__":
    unittest.main()
