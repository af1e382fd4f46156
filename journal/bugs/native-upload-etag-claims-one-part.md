# The ETag of a native multipart object claimed one part

Found by the tester of the S3 gateway, a model. s3fs's `cp_file(preserve_etag=True)` of a named version committed the first of three parts, and succeeded.

**Cause.** The default ETag ended in `-1` for any part count. s3fs takes the count from that suffix, and each size from a HEAD with `partNumber`.

**Fix.** `CompleteUpload` stores an ETag with the part count. Objects of earlier clients keep their ETag, since conditions and caches hold it; the gateway shows them as one part.

**Safety.** The ETag travels in an existing field that every release stores, and it is not part of a write's fingerprint. `ComputeETag`, which replicas evaluate, is unchanged.

**Cost.** About 36 bytes in the row. The parts of an earlier object cannot be selected by number through S3.

**Test.** `TestETagOfNativeUploadAgreesWithItsParts`.
