# An applied change of a bucket was reported as refused

- **Found by** the tester of request histories, a model.
- **Symptom.** The reply to `bucket update --retain 0` was lost, and another update preceded the retry. The command exited with 4, although it had deleted the retained versions.
- **Cause.** The client returned the refusal of its retry, which says nothing about the unanswered try. `CreateBucket` likewise returned `ErrBucketExists`
  if its bucket had been deleted and created again, which replaces the recorded request ID.
- **Fix.** Both return `ErrOutcomeUnknown`. So does an update with a change ID below revision 3, where the ID is not recorded; that case has no test.
- **Elsewhere.** A deletion's `ErrBucketNotEmpty` is recorded and stops earlier tries. Settings and the other changes of `admin.changeMap` already convert every such refusal.
- **Cost.** A refused update whose unanswered try never arrived is reported as unknown too.
- **Tests.** `TestOvertakenBucketUpdateWithLostReplyHasUnknownOutcome` and `TestOvertakenBucketCreationWithLostReplyHasUnknownOutcome` fail without the fix.
