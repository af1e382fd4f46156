# A killed commit that was removed was published later

Found by a reviewer (a model), before the release of [commit records](../commit-records.md). A publisher was killed during its commit, and `rm --recursive` deleted its visible files.
The next `publish --until` published that old state at its marker, without the later files, and exited with 4. Another access key was refused for a day. If no file had been visible, any publish revived the state.

**Cause.** A record that lacked a file was ignored, but stayed. The next publisher staged the same files, which completed it.

**Fix.** `AbortRunUpload` can remove one record, which it names by its checksum. `rm --recursive` does that for the records at and below its prefix, after its deletes have succeeded.
A publisher does it for an incomplete record before its first upload, which covers files that were deleted in another way.

**Safety.** A discard publishes nothing, and keeps the members, so a publisher that still runs loses only the means to be finished by another process.
Members on unreachable disks [do not count as lost](outage-discards-commit-record.md). A publisher that conflicts with a visible file keeps the record, and so does one that waits at the recorded marker.

**Cost.** Each removal sends one more request to each metadata server, beside its deletes. That is one seek in each shard, and one row for each run upload below the prefix.
So 3,000 removals with 256 shards make 768,000 more seeks, as many as their listings, and no log entry unless they find a record.
On 240 storage servers, that raised the median removal from 1.9–3.3 s to 4.2–8.9 s. So a shard now counts its records, and a listing seeks only in one that has any. That was not measured again.

**Enclosing prefixes.** The first fix asked only the shard of the prefix's own manifest, so the removal of an enclosing prefix or run left the record. A second reviewer (a model) added the listing of all shards.
A record that exists before the removal is in one shard, whose leader lists it after a read index. It found no other defect.

**Clients of v0.5.0.** Their `rm --recursive` knows no records. It deletes the visible files, so the cluster discards the record as incomplete. But a `publish --until` of v0.5.0 could stage those files again before that.
So a shard marks each member that such a client stages, and it counts for no record until a publisher prepares the shard for a new one. That costs an `--until` one entry for each shard with such a member.

The first try let the shard discard the records at a deleter's `FenceBatch`. It passed its simulated test, and failed with the real v0.5.0, which sends a batch of one member as a single fence. That equals a publisher's release of its claim.

**Limit.** If no file was visible, that removal sends only a listing, as `mirror` does. The commit is then finished, which is a [known issue](../../docs/known-issues.md). The killed call had an unknown outcome, so no reply is contradicted.

**Test.** `TestRemovalOfAPrefixDiscardsItsInterruptedCommit`, `TestRemovalOfAnEnclosingPrefixDiscardsInterruptedCommits`, `TestUploadsDoNotCompleteTheRecordOfDeletedFiles`, `TestAbortWithAChecksumRemovesOnlyThatCommitRecord`.
For v0.5.0, `TestEarlierReleaseDoesNotCompleteTheRecordOfARemovedRun`, which I saw fail without the fix, and `TestRecordCoversTheMembersThatAnEarlierReleaseHasStagedBeforeIt`.

**Review.** A third model has read the listing of all shards, with its pages and redirects, and found no defect. The discard also affects a publisher that still runs below the prefix, as under Safety.
