# After a restore, an upload committed parts whose fragments were gone

- **Found by** the tester of backup and recovery, a model, as `publish_resumes_reclaimed_upload` and `completion_uses_reclaimed_part`.
- **Symptom.** `publish` and CompleteMultipartUpload succeeded, and the object was unreadable for good.
- **Cause.** The copy had an open upload. A lost entry had aborted it or replaced a part, and the fragments were deleted. The recovered shard refused
  only the attempts that were not yet attached.
- **Fix.** `RecordRecovery` aborts every upload of a put, and closes every part of a multipart upload. It also deletes the intents, whose fence may be lost
  in the same way.
- **Cost.** Every upload in progress on a recovered shard starts again, also if no entry was lost. A put from a pipe fails, and an S3 client gets `InvalidPart`.
  No format changes.
- **Rejected.** Keeping replaced parts for a follower covers neither a one-time backup nor a stale survivor. Checking the fragments at the completion
  would make its outcome depend on storage servers and on the end of the search, outside the log.
- **Tests.** `TestRecoveredShardDiscardsUploadedParts`, `TestRecoveredShardAbortsIntents`.

## Safety argument

- A commit takes its stripes from its own command or from an upload. `fenceAttempt` refuses every attempt from before the recovery, in a commit and in an
  attachment, and no upload keeps one. So each new stripe was staged after the recovery, and no lost entry knew it.
- The rows change before the only replica is activated, and all other replicas start from its snapshot. So they need no revision. A repetition
  finds no part and no upload of a put.
- The stripes take the ordinary release queue. Their rows have the last tick's index plus one, which is above the cursor and above a partly
  processed release. No version owns a stripe of an open upload, and the deletes wait for `confirm-recovery`, so a restore can still be redone.
