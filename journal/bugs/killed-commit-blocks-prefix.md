# A publisher that was killed during its commit blocked a write-once prefix

Found by a tester (a model). SIGKILL came between the commits of the files and that of the manifest, and the instrument then appended to its log. Every retry exited with 4.

**Cause.** A retry compared the directory with the visible files. Nothing recorded the state that they belonged to.

**Fix.** A [commit record](../commit-records.md), from which any retry with that access key finishes the commit.

**Limit.** The record ends with its run upload, so the cluster [finishes it before that](killed-commit-needed-its-publisher.md).

**Test.** `TestKilledPublishIsFinishedAfterEveryFileHasChanged` kills a publisher before each request in turn, and `TestCommitRecordOfSeveralChunksIsFinished` has a large record.
`TestAbortAtAnyRequestDoesNotBlockAWriteOncePrefix` checks the suspicion that `uploads abort` blocks a running publisher of an unchanged directory. It passed before this fix too.

A reviewer (a model) has read this, and found [a bug in the fix](removed-commit-is-published-later.md).
