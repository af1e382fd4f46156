# The first backlog of an overload waited for half a minute

Found by the review of loosened tests, a model. `TestLastingOverloadBoundsWaitOfSlowClients` had been changed from a maximum latency to a mean, and from a cold start to a warm one.

**Symptom.** With the original bound of 2 s, 40 s into an overload of 100 slow clients, the slowest operation took 26 s.

**Cause.** An operation that had waited for 1.8 s when its client detected the overload could no longer be refused. It stayed behind a window of one slot.

**Fix.** Those operations start at the detection, beyond the window. In the model, with 250 operations a second at a server that completes 100, the maximum latency in
successive periods of 10 s from a cold start was 8, 15, 23, 29, 33 and 1.9 s, and is now 8, 16, 20 and 1.9 s.

**What failed.** Refusing the whole backlog gave refusals after 14 s, and still left waits of 9 s.

**Cost.** One burst for each client and overload, of the operations that it had already queued. The first 30 s of such an overload are still slow, since only a queue's growth tells it from a burst.

**Tests.** The test has its maximum and its cold start again, and fails without the fix. The same review restored the case with rebalancing of `TestRecoveryAdoptsFragmentsThatMovedToHardDisks`, which passes.
