# `aws s3 cp --no-overwrite` exited with 0 and stored nothing

Found by the tester of the S3 gateway, a model. The key was deleted from a write-once bucket, so the condition held and the
write-once rule refused.

**Cause.** The CLI takes the code `PreconditionFailed` for an existing key, and the gateway kept that code for every request
with `If-None-Match`.

**Fix.** It keeps the code only if the commit found the key. That also covers a failed condition on a copy's source.

**Cost.** None.

**Tests.** `TestAWSCLINoOverwriteSkipsOnlyExistingKey`.
