# A slow server made puts exceed the limit on provisional disks

Found by the fault simulation, seed 75119 (2+1, five storage servers).

**Symptom.** Two disks were provisional, and three servers had had a hung disk until 8 s earlier. A put failed after 17 ms with `ErrAttemptExpired`, "stripe has 2 fragments on disks that have displaced newer ones or older ones",
although three servers had ordinary disks.

**Cause.** `Picker.Pick` keeps the limit of `CheckReturned` where it can, but two optimizations for latency ignored it. `PickSubstitute` replaced a slow server's disk with any other, and a hedge went to a provisional disk if no other was free.
The client did stage again, twice, but the server was still slow. A seed does not fix the schedule, so this cause is inferred from the log; the directed test gives the same refusal by either path.

**Fix.** Neither chooses a disk beyond the limit. A write to a server that is down is still hedged to any disk, so that the put gets the refusal with its advice instead of a timeout. The check at the commit is unchanged.

**Cost.** While a stripe has no other valid disk, its put waits for the slow server.

**Tests.** `TestSlowServerIsKeptIfItsAlternativesExceedTheProvisionalLimit` fails without either half of the fix.

**The second violation** of that run, "bucket faults-retained not empty", followed from the first. After a violation `retryFinalCall` tries only once, so it did not wait for the shortened retention of 1 s.

**Open.** If too few ordinary disks are online, the refusal is correct, but `checkAttemptExpiry` would report it too.
