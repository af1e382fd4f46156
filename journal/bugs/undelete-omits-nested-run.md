# `undelete --recursive` succeeded without restoring a nested run

Found by the tester of runs, a model. It happened when the command was repeated, after an undelete of the enclosing manifest alone,
and when a run above the prefix had been published since the removal.

**Cause.** A key that was deleted before the manifest above it was written belongs to an earlier run. The plan took that time from the manifest's
modification time, which an undelete resets. It also applied the time of a run above the prefix to the runs that the user had asked for.

**Fix.** From revision 3, an undelete keeps the original time in `committed_unix_ms`, and the plan uses that. The time of a run above the prefix
excludes files and copied manifests, but no published run.

**Cost.** 8 bytes in the row of an undeleted version. A manifest that was undeleted below revision 3 has lost its original time. A deleted run that
conflicts with the run above the prefix is now named, with exit code 4; `TestUndeletePrefixFollowsEnclosingManifest` expected no error there.

**Tests.** `TestRepeatedUndeletePrefixRestoresSkippedNestedRun`, `TestUndeletePrefixRestoresNestedRunBelowUndeletedManifest` and
`TestUndeletePrefixRestoresRunThatPredatesRunAbovePrefix`.
