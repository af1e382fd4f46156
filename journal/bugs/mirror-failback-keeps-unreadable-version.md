# A failback kept versions that a recovery had left unreadable

Found by a tester (a model). Their fragments had been reclaimed after the backup. The failback exited with 0 and copied nothing.

**Cause.** Equal checksums counted as equal content.

**Fix.** If the source's stamp names a later version than the target has, the target had replaced its object, so it is written again. Any other equal version from before a recovery, unless it is this mirror's current copy, has its first byte read, and is written if that is unreadable. That costs such a failback one read and two more lookups for each key. Reading all bytes would cost as much as `fsck`; so an object whose reclamation the failure has interrupted can be missed.

**Test.** `TestFailbackRestoresWhatWasLostAndNotWhatWasDeleted`, `TestFailbackRestoresContentThatWasReclaimedBeforeRecovery`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change failed back a nested run that had been published again after the backup. Its files became readable. Both manifests stayed conflicts, also with `--overwrite`, since the enclosing one lists other bytes.
