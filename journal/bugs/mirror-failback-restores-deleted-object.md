# A failback restored deleted objects

Found by a tester (a model). The first site had deleted an object, and the second still had its copy.

**Cause.** Every absent key was written.

**Fix.** If the stamp names a version that the target has had, and no recovery has lost it, the target has deleted it. That is a conflict, which `--overwrite` resolves.

**Test.** `TestFailbackRestoresWhatWasLostAndNotWhatWasDeleted`. [The design](../mirror.md) has the safety argument and the cost.
