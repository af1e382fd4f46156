# `recover` replaced a majority that was still acknowledging puts

Reproduced by a tester (a model). Two metadata servers reached the witnesses and a client, but neither the third server nor the operator. Over 200 puts that began during `recover` were acknowledged and lost.

**Cause.** `recover` took a server for lost if neither it nor a surviving metadata server heard from it. It never asked the witnesses, which every serving server must reach.

**Fix.** Each witness reports the stores whose counts it has received within 8 s. `recover` refuses while the silent ones among them are a majority of a group that it would replace.

**Safety.** The change only adds a refusal, before the assignment. A running store records its count, or tries its fence, every 2 s, and the generation lease lasts 5 s after a poll of the same quorum.
So if the survey's quorum has not heard of a majority for 8 s, that majority has no lease, and acknowledges nothing.

**Rejected.** Witnesses could refuse the counts of a replaced generation. That covers only the second between the fence and the old servers' next poll, and most of the lost puts preceded the fence.
A refusal also keeps the writes from before the command.

**Cost.** One map update for each request of counts, on a witness. `recover` waits until the lost servers have been silent for 8 s. Servers that the operator cannot stop must be cut off from the storage servers.

**Limit.** Witnesses of v0.5.0 report no stores.

**Test.** `TestRecoveryRefusesWhileTheSilentMajorityReachesTheWitnesses`. The tester's script now stops at the refusal; a copy that accepts it finds no lost put.

**Review.** A model that had not written the change checked the argument against the code, found no flaw, and reproduced the limit. The script's copy is as strict as the original.

## A majority that returned during the run

It regained the witnesses between the last survey and the fence, and acknowledged writes until its next poll. The recovery lost them without a word.

**Fix.** A witness reports for an hour when it last heard of each store, by a count or a poll for the lease. Before the activation, `recover` fails if the group's silent servers have been heard of since the survey of its assignment began.
They are fenced by then and keep their replicas, so a repetition that reaches them continues from those, with the writes. Both checks now also refuse for a single such server if all voters are silent, since a unanimous group needs no counts.

**Safety.** The change only adds refusals. To acknowledge a write, the old generation needs its leader's poll on a quorum of the witnesses, and either all voters or a majority's counts on a quorum. The survey before the activation
follows the end of its leases, and intersects those quorums. A write that a surveyed replica holds makes it a better copy. Ages are rounded down and counted from the answer's arrival, so a request can only seem later than it was.

**Rejected.** Refusing leases during an open ballot would prevent those writes, but a coordinator that dies would then stop the intact shards.

**Cost.** 9 bytes and one map update for each poll, once a second for each metadata server. Nothing depends on the clients or shards.

**Limits.** The times are in a witness's memory, and the start of the survey in the command's. So a repeated command proceeds, as its error says, and then loses those writes like any other that only silent servers have.

**Tests.** `TestRecoveryKeepsWritesOfAMajorityThatRegainsTheWitnesses`, `TestRecoveryRefusesWhileOneOfAllSilentVotersHasTheLease`.

**Review.** A model that had not written the change saw both tests fail without it, and found no false refusal in the code: a transfer between witnesses does not count as activity.
No test fails if the witnesses record only counts and no polls for the lease.
