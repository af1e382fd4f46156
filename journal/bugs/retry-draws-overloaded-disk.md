# A stripe retried at the same overloaded server

Found by a reviewer (a model) of the [write subset](../connections-by-size.md), with mock servers. It was in no release.

**Symptom.** With one server that refuses with `OVERLOADED`, 50 concurrent stripes of a run took 16.5 s. With random placement they took 15 ms.

**Cause.** Replacements used the subset's seeds, and a backoff forgets the failed disks. So each retry drew the same disk again, until the hedge budget granted a second replacement.

**Fix.** After a backoff, the stripe draws random disks. Its first replacements and hedges still share their connections.

**Test.** `TestRetryLeavesAnOverloadedServerOfTheSubset`.
