# `publish --until` committed while rsync was still copying the run

Found by a tester (a model). `rsync -a` sends `CopyComplete.txt` first. The run had 2 of 22 files, and a truncated temporary one.

**Cause.** The marker was taken for the last write, against the evidence.

**Fix.** If the marker's change time exceeds its modification time, it was copied, and the directory must be unchanged for 30 s. If a file has changed after it, for 10 s. Then no visible process may have a file of the run open for writing.

**Limit.** A copy that stalls for longer between two files, or on another host, looks finished. Only a marker that is copied last excludes that.

**Cost.** That delay, in those cases only. A program that keeps writing after the marker, or then keeps its file open, delays the commit until it stops; the command warns.

**Test.** `TestPublishUntilWaitsForACopyThatWritesTheMarkerFirst`.

**Review.** A model that had not written the change found that the command could [wait for itself](until-waits-for-its-own-output.md).

A second reviewer (a model) agrees with the limit: before the next write, a stalled copy equals a finished one.
