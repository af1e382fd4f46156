# `MakeImmutable` took effect after `ErrUnavailable`

- **Found by** the tester of recorded histories, a model.
- **Symptom.** After a deadline, the call reported that it had committed nothing, and the key was immutable.
- **Cause.** It classified an unanswered proposal like a step without a visible effect. So did `CreateUpload`, whose upload is listed.
- **Fix.** Both return `ErrOutcomeUnknown`. So does `MakeImmutable` if its retry is refused after an unanswered try, since it has no recorded outcome.
- **Cost.** None.
- **Tests.** `TestMakeImmutableReportsUnknownOutcomeAtDeadline`, `TestMakeImmutableReportsUnknownOutcomeIfOnlyItsRetryIsRefused`,
  `TestCreateUploadReportsUnknownOutcomeAtDeadline`.
