# `publish` read a slow source three files at a time

Found by a tester (a model), before the release of sibling groups. With 10 ms for each read, 300 numbered files took three times as long as in v0.5.0.

**Cause.** A pack had one reader for each 64 members. The many small packs of hashed keys had hidden the latency, but the window admits only a few packs of sibling groups at a time.

**Fix.** While the latest member has taken 2 ms or more, packs add readers, up to 64 together.

| Seconds, nine runs each on a loaded machine | v0.5.0 | Before | After |
|---|---|---|---|
| 10 ms for each read | 0.8 to 1.1 | 2.8 to 3.2 | 1.0 to 1.3 |
| 1 µs for each read | 0.6 to 0.7 | 0.5 to 0.7 | 0.5 to 0.6 |

Adding a reader only after each slow read of the same pack, as a download does, took 1.5 to 1.7 s in three runs, since each pack then starts with one.

**Cost.** Two readings of the clock for each member. The bytes in flight are unchanged.

**Test.** `TestPacksOfASlowSourceShareExtraReaders`.

A reviewer (a model) has read this, and found no fault.
