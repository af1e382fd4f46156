# `recover` replaced a majority that was still acknowledging puts

Reproduced by a tester (a model). Two metadata servers reached the witnesses and a client, but neither the third server nor the operator. Over 200 puts that began during `recover` were acknowledged and lost.

**Cause.** `recover` took a server for lost if neither it nor a surviving metadata server heard from it. It never asked the witnesses, which every serving server must reach.

**Fix.** Each witness reports the stores whose counts it has received within 8 s. `recover` refuses while the silent ones among them are a majority of a group that it would replace.

**Safety.** The change only adds a refusal, before the assignment. A running store records its count, or tries its fence, every 2 s, and the generation lease lasts 5 s after a poll of the same quorum.
So if the survey's quorum has not heard of a majority for 8 s, that majority has no lease, and acknowledges nothing.

**Rejected.** Witnesses could refuse the counts of a replaced generation. That covers only the second between the fence and the old servers' next poll, and most of the lost puts preceded the fence.
A refusal also keeps the writes from before the command.

**Cost.** One map update for each request of counts, on a witness. `recover` waits until the lost servers have been silent for 8 s. Servers that the operator cannot stop must be cut off from the storage servers.

**Limit.** A majority that regains the witnesses between the last survey and the fence can acknowledge writes until its next poll: `TestKnownIssueMajorityRegainsWitnessesDuringRecovery`. Witnesses of v0.5.0 report no stores.

**Test.** `TestRecoveryRefusesWhileTheSilentMajorityReachesTheWitnesses`. The tester's script now stops at the refusal; a copy that accepts it finds no lost put.

**Review.** A model that had not written the change checked the argument against the code, found no flaw, and reproduced the limit. The script's copy is as strict as the original.
