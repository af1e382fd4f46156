# Two racing publishers left a write-once prefix unusable

Found by the tester of known issues, a model. In 6 and 8 of 10 races of 100 files, both commands failed, and again when each was repeated alone.

**Cause.** Nothing ordered the uploads of two publishers, so each stored some keys of the other. A later publisher could also upload files before it found its first conflict.

**Fix.** In a write-once bucket, the manifest's intent is claimed for one source: a hash of the host name and the directory's absolute path.
Another source waits until the intent is committed or aborted. The holder looks up every key before its first upload, and releases the claim after a conflict.

**Safety.** The claim only refuses an `OpenIntent`. Every commit has the conditions that it had before.

**Limits.** Both can still fail if the holder is paused for `stage_timeout`, if an `rm --recursive` aborts its intent, or, before the later design below, if two machines had the same name, path, and [device and inode numbers](same-path-publishers-block-prefix.md).
Other buckets have no claim: there, the advised deletes free the prefix.

**Cost.** In a write-once bucket, one more lookup per file. After an interrupted publish, one from another host or path waits for up to `stage_timeout`.

**Rejected.** Committing the files in path order needs no wait, but takes one round trip per file. Letting the first file decide fails if the runs share it.

**Tests.** `TestOneOfRacingPublishersWinsWriteOncePrefix`, `TestConflictingPublisherLeavesWriteOncePrefixResumable`, `TestClaimOfInterruptedPublisherTimesOut`.

## Other buckets

A claim in every bucket was first rejected, since each resumption from another host or path would wait for `stage_timeout`.
[A later design](../publish-claims.md) identifies the source by its files, and gives the claim a shorter timeout.
