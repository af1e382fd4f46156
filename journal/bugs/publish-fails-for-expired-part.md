# A paused publish failed for an expired part

Found by a reviewer (a model), who paused publishers with SIGSTOP for longer than `stage_timeout`.

**Symptom.** With a create grant, `publish` exited with 1 and `invalid part` if the pause began during a file of 1 MiB or more.
With a write grant, or with `--until`, it uploaded the file again. No data was lost.

**Cause.** An unfinished part expires after `stage_timeout`, but the upload of a member stays open. The stager repeated a file only if its upload was lost.

**Fix.** It also repeats the file after `INVALID_PART`, and keeps the finished parts.

**Test.** `TestPartOfARunUploadIsStagedAgainAfterItHasExpired`.
