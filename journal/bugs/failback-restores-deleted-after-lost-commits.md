# A failback after lost commits restored deleted objects

Suspected by a tester, and reproduced in a simulation by a reviewer (both models). After a shard was recovered from [lost commits](../../docs/operations/divergence.md#commits-were-lost), a failback restored each of its deleted keys that the second site still had, without a conflict.

**Cause.** Such a recovery records no source position, so every earlier version counted as lost.

**Fix.** The map does not record where the two histories begin to differ. So up to the highest surveyed index, a missing original is a conflict that names both possibilities. Later versions are restored as before.

**Safety.** The failback writes less. Deletes and overwrites at the second site still treat each of those versions as lost.

**Cost.** After such a recovery, the versions that are really lost need `--overwrite` too.

**Test.** `TestFailbackAfterLostCommitsRestoresNoDeletedObject`.

A second reviewer (a model) has read the fix, and found no defect.
