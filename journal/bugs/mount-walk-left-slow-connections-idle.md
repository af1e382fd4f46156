# A mount's read-ahead left slow connections idle

Found during [the speed work](../mount-round-trips.md#what-failed-and-what-remains) that caused it, before its release: with 300 KB/s on each connection, 60 MB took 67 s where v0.5.0 took 43.

**Cause.** A walk held 10 s of its reading, and was refilled at half of that. The files of a batch arrive together, when its busiest server has finished, so the other servers waited. v0.5.0 was always 128 files ahead.

**Fix.** A walk holds 20 s, and below its share of memory it is refilled at seven eighths. A fast link reaches that share, and keeps its large batches.

Seconds for `diff -r` through a proxy that limits each connection to 300 KB/s, with 8 storage servers and a coding of 4+2 on a loaded machine. Each figure is one run.

| Run | v0.5.0 | Before | With the refill alone | After |
|---|---|---|---|---|
| 300 files, 60 MB | 27, 28, 29, 31 | 40, 41, 42 | 32, 37 | 26, 28, 30 |
| 2,000 files, 60 MB | 54 | | | 23 |
| 20,000 files, 60 MB | 78 | 51 | | 48 |
| 200 files, 40 MB, with 500 KB/s for all connections together | over 130 | 102 | | 92 |

**Cost.** A reader that stops early wastes up to 20 s of its link in place of 10, within the same limits of bytes. An idle sequence of `ReadAt` lasts for 30 s, so that it outlasts the walk's lead.

**Test.** `TestSlowWalkRefillsInSmallBatches`.

**Review.** A reviewer, a model, has read this, and found no bug in this change.
