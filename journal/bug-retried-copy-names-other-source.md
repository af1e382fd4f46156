# A retried copy named a source version that it had not copied

Found by the tester of the S3 gateway, a model. A response was lost, and the source got the same bytes with other metadata. The retry reported the new version and its checksum.

**Cause.** The shard replays the outcome for equal bytes, and the gateway built that response from the retry's source.

**Fix.** The receipt holds the source's version ID. Each response takes that ID and the checksum from the recorded receipt.

**Safety.** The commit is unchanged. A receipt is opaque to the shard, and earlier gateways ignore the new field. For a receipt without it, the header is omitted.

**Cost.** Up to 32 bytes per receipt. A copy with an invocation ID from a versioned bucket delays its status for up to 20 s instead of 0.5 s. After that it omits the source's version, unless the request named it.

**Test.** `TestRetriedCopyReportsSourceAndChecksumOfFirstTry`.
