# A killed commit that was removed was published later

Found by a reviewer (a model), before the release of [commit records](../commit-records.md). A publisher was killed during its commit, and `rm --recursive` deleted its visible files.
The next `publish --until` published that old state at its marker, without the later files, and exited with 4. Another access key was refused for a day. If no file had been visible, any publish revived the state.

**Cause.** A record that lacked a file was ignored, but stayed. The next publisher staged the same files, which completed it.

**Fix.** `AbortRunUpload` can remove one record, which it names by its checksum. `rm --recursive` of a prefix without a manifest does that for the records of that prefix.
A publisher does it for an incomplete record before its first upload, which covers files that were deleted in another way.

**Safety.** A discard publishes nothing, and keeps the members, so a publisher that still runs loses only the means to be finished by another process.
Members on unreachable disks make a record incomplete for a while. So a publisher that conflicts with a visible file keeps the record, and so does one that waits at the recorded marker.

**Cost.** One read of one shard, beside the deletes, for each removal of a prefix without a manifest. The removal of a published run is unchanged.

**Limit.** The removal of an enclosing prefix does not find the record. That then takes effect if none of its files was visible, and refuses other access keys, until `uploads abort`.

**Test.** `TestRemovalOfAPrefixDiscardsItsInterruptedCommit`, `TestUploadsDoNotCompleteTheRecordOfDeletedFiles`, `TestAbortWithAChecksumRemovesOnlyThatCommitRecord`.
