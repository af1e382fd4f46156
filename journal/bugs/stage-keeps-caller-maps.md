# `Commit` stored the metadata of a later `Stage`

Found by the tester of the Go package, a model. A loop updated one map, staged three objects and then committed them. All had the last values.

**Cause.** `Stage` kept the caller's maps, and `Commit` encoded them.

**Fix.** `Stage` copies them. `Put` needs no copy, so its cost is unchanged.

**Test.** `TestStageCopiesItsMaps`.
