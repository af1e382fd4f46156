# A failback restored deleted objects

Found by a tester (a model). The first site had deleted an object, and the second still had its copy.

**Cause.** Every absent key was written.

**Fix.** If the stamp names a version that the target has had, and no recovery has lost it, the target has deleted it. That is a conflict, which `--overwrite` resolves.

**Test.** `TestFailbackRestoresWhatWasLostAndNotWhatWasDeleted`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change repeated that on real processes with a retention at both sites. The key was a conflict, and stayed deleted.
