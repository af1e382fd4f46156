# A retry of PutObjectTagging tagged a later version

- **Found by** the tester of S3, a model.
- **Symptom.** After a lost response, the AWS CLI's retry put the tags of version 1 on version 2.
- **Cause.** A change of tags had no write ID, so the gateway could not use the invocation ID.
- **Fix.** It [now has one](set-tags-lost-to-overwrite.md), which the gateway derives as for a put. DeleteObjectTagging does the same.
  Without an invocation ID, the gateway resolves an unknown outcome.
- **Cost.** Until every metadata server runs v0.4.0, a retry is still a new write.
- **Tests.** `TestRetriedTaggingLeavesLaterVersion`, `TestRetriedTaggingOfAbsentKeyTagsNothing`.
