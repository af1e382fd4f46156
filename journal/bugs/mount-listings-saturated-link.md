# A mount's listings saturated a slow link

Found by a tester, a model, before the release of [the change](../mount-round-trips.md) that caused it. At 5 Mbit/s, `diff -r` of 5,000 files with 2.5 MB took 78 s and 46 MB, and in v0.5.0 31 s and 17 MB.

**Cause.** A segment of 2,250 keys that takes over 0.3 s has expired on arrival. So each directory loaded it again, and its refreshes shared the link.

**Fix.** Such a segment suspends all segments for 20 times its duration, and at least 10 s. Directories are then listed singly, as those with other objects always are.
If a small listing takes three quarters as long, the latency is the cause, and segments resume. The same run now takes 10 s and 5.7 MB, in one measurement.

**Tests.** `TestSlowLinkListsSingleDirectories`, `TestSegmentsStayOnALinkWithALongRoundTrip`.

**Review.** A reviewer, a model, has read this, and found no bug.
