# `undelete --recursive --version-id` still refused after the advised delete

Found by the tester of runs, a model. The command named a nested manifest of the later run, and failed again once that was deleted.

**Cause.** The deleted manifest was then a run to restore, which disagreed with the selected one.

**Fix.** A deleted nested run that has other content for a file than the selected run stays deleted, and is no error.

**Test.** `TestUndeletePrefixRestoresSelectedRunAfterDeleteOfConflictingManifest`.
