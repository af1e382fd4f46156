# A self-copy in parts restored old content

Found by the tester of the S3 gateway, a model. `aws s3 cp K K --metadata ...` of an object above 8 MiB succeeded although
another client had overwritten or deleted K before the completion, and K had the old content again.

**Cause.** Only CopyObject made a self-copy conditional on its source's version.

**Fix.** A completion is conditional on the latest version of its own key that a part was copied from. A part that names a
version to restore does not count.

**Cost.** A part's source has one more field, which earlier gateways ignore. A gateway of v0.3.0 still completes without the
condition.

**Tests.** `TestMultipartSelfCopyKeepsConcurrentChange`, `TestMultipartCopyRestoresNamedVersion`.
