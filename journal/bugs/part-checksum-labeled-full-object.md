# A part's checksum was labeled `FULL_OBJECT`

Found by the tester of the S3 gateway, a model. After boto3's default multipart calls, the Go SDK's transfer manager reported the CRC32 of part 1 as the object's.

**Cause.** Such an object has checksums only for its parts, and its type defaulted to `FULL_OBJECT`.

**Fix.** The type is `COMPOSITE` then. Only that header changes, at no cost.

**Unchanged.** A part of an upload that declared `FULL_OBJECT` has that type. The header describes the object, and a port of the checksum cases of ceph/s3-tests requires it.

**Test.** `TestPartChecksumOfObjectWithoutChecksumIsComposite`.
