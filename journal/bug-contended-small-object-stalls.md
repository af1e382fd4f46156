# Conditional writers of one small object stalled when they shared a client

Found by the tester of the recorded history, a model.

**Symptom.** 500 callers of one client or gateway in a read-modify-write loop made 2 to 8 commits a second, where one caller made 510. A second tester of the recorded history showed the same for staged objects, whose puts must reserve a slot of that window.

**Cause.** Each refused put kept a slot of the client's commit window while the leader held its answer. The writer that got the turn then queued behind them, and was stale when it was sent.

**Fix.** Of the concurrent puts and deletes of one key on a version or an ETag, only one takes a slot. The shard alone still decides each outcome.

**Cost.** The client's window does not bound the other writers of that key; the leader's limits do. Releasing every such slot at once was rejected, since conditional writes of distinct keys would then have no window.

**Tests.** `TestConditionalWritersOfOneClientTakeTurns`: 6 swaps without the fix, where it requires 438.
