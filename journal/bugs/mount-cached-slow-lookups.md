# The mount showed a removed run after a slow lookup

Found by a reviewer, a model, and left open by [the previous fix](mount-reused-slow-replies.md). With replies that took 0.5 s, a removed run stayed visible for about 0.5 s. The guarantee is 0.2 s.

**Cause.** Two periods counted from the arrival of a reply, which says nothing about the age of its state: the kernel's timeout of a name, and `allowOuterDirectoryAge`.

**Fix.** There is one rule: a system call that starts at time t uses only requests that started after t − 0.2 s, or t − 0.3 s for other keys below a run.
A lookup that starts at s requires requests from s + k − 0.2 s on, where k is the kernel's share, and the kernel's entry expires by s + k. `ComputeRemainingTimeout` subtracts the lookup's duration from k,
and 20 ms for the kernel's ticks. Each request is linearizable, so it shows every change that was confirmed before its start. The kernel starts its timeout when the caller wakes, so a caller's scheduling delay still adds to it.

**Cost.** No request is added. While lookups take under 0.1 s, the refreshes still arrive in time. Above 0.175 s, each element of an absolute path up to the run's directory waits for the excess, rounded up to the refresh interval of 75 ms.
In simulated time with 200 ms, a reader of 2,000 files by absolute paths waits for 1679 round trips, and waited for about 20. Relative paths inside a run wait for none.
No client can avoid a wait there without a lease that delays removals: a request that began less than 0.2 s ago has no reply yet. Refreshes every 25 ms would shorten it, and triple the lookups of 3,000 mounts just when the cluster is slow.

That is mostly less than in v0.5.0. These are the round trips of one simulated reader of 2,000 files at 200 ms, with the same test in both versions:

| The run's path | v0.5.0 | Now |
|---|---|---|
| `lab/42` | 12,960 | 1,764 |
| `42` | 837, but a removal showed late | 1,057 |

**Tests.** `TestSlowRepliesDelayNoRemovalOfARun` and `TestKernelCachesNoSlowLookup`. `TestRefreshesDelayNoChange` no longer allows for a slow request.
`TestSequentialReaderWaitsForFewRoundTrips` keeps its limits, at 100 ms in place of 200, where they required the stale answers.

**Review.** A reviewer, a model, has read this, and fixed the [cost of deep paths](mount-review-of-times-and-costs.md).
