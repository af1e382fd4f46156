# The mirror's stamp exceeds the limit on metadata

**Open.** A lead of a tester, reproduced by a reviewer (both models) on the simulated cluster. An object whose metadata nearly fills the target's limit is reported as failed, and has no copy.

**Cause.** The stamp is one more entry of the copy's metadata.

**No fix was tried.** A copy without a stamp would count as another writer's object, and never be replaced or deleted. A cluster could reserve space for it with a new revision, but an S3 store cannot.

**Test.** `TestKnownIssueStampExceedsMetadataLimit`.
