# `rm --recursive` ignored an enclosing manifest of an unknown version

**Found by** the tester of [the run fence](../run-fence.md), a model, by reading. A removal would have deleted a part of a later release's run.

**Cause.** Every manifest that did not decode counted as another program's file. **Fix.** One whose `format_version` is above the known ones may list
any file, so `rm --recursive` and `undelete --recursive` below it fail and name it. **Cost.** So does another program's file with such a field.

**Test.** `TestDeletePrefixRefusesBelowAManifestOfALaterFormat`.
