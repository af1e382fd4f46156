# `recover` kept refusing after a silent witness had returned

**Found** by a tester, a model, on real processes. All servers lost power, two metadata servers were lost, and the third had undecided entries. One of eight storage servers started late.

**Cause.** Each restarted witness counts as a possible old copy, so one silent witness may hide a save. `recover` noticed that only after it had recovered the control group.
That group's leader at once replaced the silent witness, and recorded a loss of term starts. Starting the server then changed nothing, and only `--accept-unverified-writes` ended the outage.

**Fix.** The command makes the same check before the ballot for the control group, for the shards whose survivors have undecided entries. Its refusal names the silent witnesses and leaves the map unchanged.

**Safety.** The check only reads and refuses, and the later checks remain. The transfer uses the same rule, so a recovered control group could not have lifted the refusal.

**Limit.** If the control group has kept its majority, it still replaces the witness and records the loss. `TestKnownIssueRecoveryRefusesAfterLateWitnessWasReplaced` shows the refusal.
Holding the replacement back would leave the group short for as long as the witness is silent. A fix must instead record the outgoing members with the loss, and clear it once a
transfer has read enough of them, although they are no members any more. It was not built: clearing the record wrongly commits an aborted write.

**Cost.** One more request to each witness for each such shard.

**Test.** `TestRefusedRecoverySucceedsOnceTheSilentWitnessRuns` fails without the fix.
