# A printing watch moved a trigger's cursor past an undelivered run

A tester (a model) started a trigger while an older, printing watch still used its cursor file. Both ran, and the restarted trigger omitted a run.

**Cause.** A printing watch took the lock only if a trigger had already created `FILE.lock`.

**Fix.** Every watch with a cursor file creates and locks it. Two printing watches can therefore no longer share a cursor.

**Test.** `TestPrintingWatchExcludesOtherWatchesFromItsCursor`.

**Review.** A model that had not written the change read it. A printing watch now also fails on a file system that refuses `flock`, as a trigger does; it did not run that.
A second one named a running watch's cursor by its absolute path and through two links. Each trigger was refused, and a watch started after the first was killed.
