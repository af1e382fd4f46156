# An enclosing run destroyed the only copy of a nested run

Found by a tester (a model). A mirrored run was published again with changes, and `publish --in-place` made a run of its parent. A mirror without any flag deleted the earlier run at the target.

**Cause.** The nested manifest was a file of the enclosing run, so it counted as the leftover of an unfinished publish. Then its files did too.

**Fix.** No manifest is a leftover. A saved manifest in an unfinished publish therefore waits for the delay too; checking its files instead would lose a run that lacks one.

**Test.** `TestEnclosingRunReplacesNoWholeNestedRun`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change nested a republished run two levels deep, for a cluster and a gateway. The earlier run stayed whole with `--overwrite` and `--adopt`, and was replaced after the delay.
