# A stalled `publish` exited with 1 instead of 6

Found by a tester (a model), who paused a `publish` with a create grant for longer than `stage_timeout`. It failed with `invalid part`, whose exit code tells a script not to repeat the command.

**Cause.** A part of a run upload had expired between its last stripe and the command that finishes it. Only the stripes' errors were converted to `ErrAttemptExpired`.

**Fix.** That command's error is converted too. The stager then repeats the file, as a put does, and keeps its finished parts.

**Test.** `TestExpiredPartOfRunUploadGivesAttemptExpired` starts a partition at each round trip of a part. `TestPartOfARunUploadIsStagedAgainAfterItHasExpired` requires that the publish succeeds.
