# A retried copy named a source version that it had not copied

Found by the tester of the S3 gateway, a model. A response was lost, and the source got the same bytes with other metadata. The retry reported the new version and its checksum.

**Cause.** The shard replays the outcome for equal bytes, and the gateway built that response from the retry's source.

**Fix.** The receipt holds the source's version ID. Each response takes that ID and the checksum from the recorded receipt.

**Safety.** The commit is unchanged. A receipt is opaque to the shard, and earlier gateways ignore the new field. For a receipt without it, the header is omitted.

**Cost.** Up to 32 bytes per receipt. A long copy, whose headers precede its commit, names the source's version only if the request did.

**Test.** `TestRetriedCopyReportsSourceAndChecksumOfFirstTry`.
