# A retried GET mixed two versions after the upgrade

Found by the tester of the upgrade from v0.3.0, a model.

**Symptom.** For a key that the reader had opened before the upgrade, a [repeated GET](retried-get-mixes-versions.md) got the next version.

**Cause.** Older metadata servers copy read sessions without the object's size, so the object counted as small. A later lookup of the same
version did not set the size.

**Fix.** Such a lookup sets it. Until then, a session of high priority counts as large: every release raises the priority when it looks up a
large object. An empty object is recorded with a size of 1, so that 0 means unknown.

**Safety argument.** A version has one size, so setting it is independent of the order of updates. A large size only adds refusals.

**Cost.** For up to an hour after the upgrade, a whole GET without a HEAD can get 412 for an overwritten small object that its reader had read in ranges.

**Tests.** `TestUpgradeRefusesRetriedGetOfOverwrittenKey`. The fix was removed in v0.5.0, which runs beside no server before v0.4.0.
