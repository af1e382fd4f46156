# A suspended metadata server kept its generation lease

Suspected by a model from the code. The test simulates the clocks after a suspension; no machine was suspended.

**Cause.** The [generation lease](healed-partition-serves-old-generation.md) counted on the monotonic clock, which stops during a suspension. A majority that was
suspended during `recover` could serve old versions, and acknowledge puts that are lost, for the rest of its lease.

**Fix.** The lease's age is the higher of those on the monotonic clock and on the machine's wall clock, which the kernel advances when it resumes.

**Safety.** The wall clock only adds refusals, and one poll ends them.

**Cost.** One more clock reading per request. After a forward step of over 4 s, a server refuses requests until its next poll, for up to 1 s. Clients retry them.

**Limit.** A hypervisor can pause all of a guest's clocks. `TestKnownIssuePausedClocksKeepGenerationLease` shows the result, and [the review of the known issues](../known-issues.md#a-pause-of-all-clocks) has the options.

No local rule can end that. A server that resumes has exactly the state of one that polled the witnesses a moment ago and was not paused. If the second answers a read from its own group's confirmation, so does the first.
Asking the witnesses only while a voter is down does not help: the resumed servers last heard from that voter a moment ago by their clocks, and a restore from a backup replaces all voters, which the test does.
So every round of reads would have to wait for a quorum of the witnesses. That adds a round trip to each get, sends the rounds of all 256 shards' leaders to the same eight storage servers, and ends reads at once
when their quorum fails. It is not built.
A reviewer (a model) agrees that no local rule exists. The poll for each round would be a fix, so its cost is the obstacle.

**Test.** `TestGenerationLeaseEndsDuringSuspension`.

## Other uses of the monotonic clock, from reading the code

| Use | Effect of a suspension |
|---|---|
| Leadership | None. There is no leader lease: a quorum confirms each read. |
| Read leases, timeouts and retention on a shard | They end later. |
| A reader's lease renewal | It comes late, so the read can fail. Fragments never change, and are verified. |
| [Proposal deadlines](slow-link-put-replaces-later-put.md) | None, since they [count it too](suspended-leader-accepts-late-put.md). |
| [The age of a watch](skip-existing-omits-later-run.md) | None, since it [counts on both clocks](skip-existing-after-suspension.md). |
