# One key blocked its batch to an S3 store

Found by a tester (a model). A file name had a control character. Each command exited with 6, and copied none of 300 other objects.

**Cause.** The reply about its upload was no valid XML, and every error without a 4xx status cancelled the batch.

**Fix.** Those replies lose such characters before they are decoded, so the key is copied. Only a failed connection or lasting throttling ends a batch.

A model's review of the S3 client added these fixes: keys are unescaped only if the reply says so, the uploads of a key are listed beyond one page, only a refusal proves the store's conditions, tags need the right to read them, and no pooled buffer outlives its request.

**Test.** `TestKeyThatS3StoreRefusesDelaysNoOther`, `TestSweepAbortsUploadsBeyondOnePage`, `TestFailedRepetitionProvesNoCondition`, `TestListedKeysAreDecodedOnlyWithEncodingTypeInReply`, `TestTagsAreNotWrittenWithoutPermissionToReadThem`. [The design](../mirror.md) has the safety argument and the cost.
