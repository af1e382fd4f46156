# A retried copy named a source version that it had not copied

Found by the tester of the S3 gateway, a model. A response was lost, and the source got the same bytes with other metadata. The retry reported the new version and its checksum.

**Cause.** The shard replays the outcome for equal bytes, and the gateway built that response from the retry's source.

**Fix.** The receipt holds the source's version ID. Each response takes that ID and the checksum from the recorded receipt.

**Safety.** The commit is unchanged. A receipt is opaque to the shard, and earlier gateways ignore the new field. For a receipt without it, the header is omitted.

**Cost.** Up to 32 bytes per receipt. A long copy with an invocation ID, whose headers precede its commit, names the source's version only if the request did (expected failure `s3/long_copy_omits_source_version`).

**Attempt, undone.** Such a copy delayed its headers for up to 20 s. The tester of the gateway's fixes, a model, saw s3fs time out after its default of 15 s.
A copy into a versioned bucket still has that delay, for its own version ID (expected failure `s3/copy_into_versioned_bucket_times_out`).

**Test.** `TestRetriedCopyReportsSourceAndChecksumOfFirstTry`, `TestLongCopyFromVersionedBucketOutlastsReadTimeout`.
