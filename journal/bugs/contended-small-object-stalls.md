# Conditional writers of one small object stalled when they shared a client

Found by the tester of the recorded history, a model.

**Symptom.** 500 callers of one client or gateway in a read-modify-write loop made 2 to 8 commits a second, where one caller made 510. A second tester of the recorded history showed the same for staged objects, whose puts must reserve a slot of that window.

**Cause.** Each refused put kept a slot of the client's commit window while the leader held its answer. The writer that got the turn then queued behind them, and was stale when it was sent.

**Fix.** Of the concurrent puts and deletes of one key on a version or an ETag, only one takes a slot. The shard alone still decides each outcome.

**Cost.** The client's window does not bound the other writers of that key; the leader's limits do. Releasing every such slot at once was rejected, since conditional writes of distinct keys would then have no window.

**Large objects.** The tester of damaged disks, a model, then made 12 swaps of 1 MB in 10 s with 500 callers, where one made 576. The losers' content delayed the writer that had the turn
beyond 250 ms, which released all of them again. Now puts of one client with the same key and condition stage one at a time, and each probes its condition after a wait.
A put waits for at most three others, and for none after one that failed. The probe is the existing commit without content, so the shard still decides each outcome.
Three runs on a loaded machine made 611, 620 and 350 swaps, and one caller 663, 956 and 664. An uncontended put pays one map entry. Objects of several stripes,
and writers in different clients, still stage what they lose.

The fault harness then showed an older bug of the probe, which it had rarely reached: an unanswered probe was ignored, so the put could end as refused although its write ID had an outcome.
It now ends with `ErrOutcomeUnknown`. `TestSimulatedCluster` failed on all three seeds without that.

**Tests.** `TestConditionalWritersOfOneClientTakeTurns`: 6 swaps without the fix, where it requires 438; and 7 of 291 for objects of 200 kB.
