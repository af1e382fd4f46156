# A killed commit kept its space, and then blocked a write-once prefix

Found by the author of [commit records](../commit-records.md) (a model), and listed as two known issues. A publisher was killed between its record and its manifest, and was not repeated.
Its invisible files stayed for 24 h. After that time, or after `uploads abort`, a write-once prefix held some files and could never hold the run.

**Cause.** The record decided the commit, but only a process of the same access key carried that out, and a timeout or an abort could still reverse it.
A publisher that was killed just before its record had the same timeout, since no shard asked for the decision.

**Fix.** The metadata servers [end each idle commit](../commit-records.md#idle-commits): they finish one with a record, and abort the members of one without. In a write-once bucket, `uploads abort` refuses a commit that has begun.

**Also changed.** A changed file after the record now gives an unknown outcome, since the record may still be finished.
`publish --until` succeeds if the run is published in the state that it has verified. After a lost reply and a change of the directory, it exited with 5.

**Limits.** `uploads abort` of v0.5.0 still aborts such a commit, and the servers finish no record above 128 MiB. Both are [known issues](../../docs/known-issues.md).
A revoked key's commit is discarded on purpose. Another key then completes the prefix only from a directory that matches the visible files.

**Test.** `TestKilledPublishIsPublishedOrAbortedWithoutARetry` kills a publisher before each request in turn. `TestAbortKeepsTheBegunCommitOfAWriteOnceBucket`, `TestEndedCommitIsNotFinishedAndReturnsItsSpace`,
`TestIdleCommitOutlastsAnOutage`, `TestResolverCommitsNoManifestAfterARemoval`, `TestPublishUntilConfirmsItsVerifiedStateAfterAChange` and `TestMalformedCommitRecordIsDiscarded` cover the other rules.
I saw the first four fail without the resolver. With real processes and SIGKILL, both a plain publish and one with `--until` were finished, and the audit log named their access key; the previous build left both unpublished.

**Review.** A model that had not written the fix has read it, and found [three defects](../commit-records.md#limits), which are fixed.
