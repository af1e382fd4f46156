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
So every answer must wait for a quorum of the witnesses. A reviewer (a model) agrees that no local rule exists. That fix [was built](#a-poll-for-each-answer), and removed for its cost.

**Test.** `TestGenerationLeaseEndsDuringSuspension`.

## A poll for each answer

Commit `5f351c71` has it, and its successor removes it. Each lookup, listing, watch, commit and map refresh joined the server's next poll, which served all shards and ran beside the Raft round.
The answer waited for that poll. A busy server began one every 2 ms at most. With it, the expected-failure test no longer showed an old version.

The simulator, with `TestPollCost` of that commit on a prototype: 36,000 stats and inline puts a second, 3 metadata servers, 8 witnesses, a round trip of 0.25 ms and no disk latency. Each figure is the median of three runs.

| Polls | Packets/s into a metadata server | Into a witness | Stat p50, ms | Put p50, ms |
|---|---|---|---|---|
| None | 37,900 | 4 | 0.62 | 0.50 |
| For all answers, without a pause | 69,100 | 11,800 | 0.66 | 0.62 |
| For all answers, every 2 ms | 42,100 | 1,500 | 1.50 | 1.52 |
| For all answers, every 5 ms | 39,400 | 600 | 3.02 | 3.02 |
| For commits, without a pause | 55,600 | 6,600 | 0.62 | 0.51 |
| For commits, every 2 ms | 42,000 | 1,500 | 0.62 | 1.49 |

Real processes ran `peak` in three alternating short runs, without an error. One idle machine with 32 cores and 256 shards had the prototype without a pause.
The fleet had 240 storage and 16 metadata servers and a round trip of about 6 ms. Its first run had the prototype, its others that commit, and its base was `d088b62b`.

| Load | Figure | Without the poll | With it |
|---|---|---|---|
| One machine, closed loop | ops/s | 30,218; 34,559; 32,325 | 30,467; 30,626; 29,015 |
| One machine, 4,000 ops/s | CPU µs per operation | 1,397; 1,296; 1,354 | 2,206; 2,177; 2,289 |
| | get p50, ms | 1.50; 1.46; 1.53 | 1.77; 1.74; 1.89 |
| Fleet, 22,400 ops/s after a burst of runs | get p50, ms | 12.1; 10.4; 7.7 | 27.7; 19.6; 20.9 |
| | get p99, ms | 433; 61; 44 | 971; 311; 592 |
| | put p50, ms | 39; 34; 22 | 45; 36; 37 |
| Fleet, 640 runs | `publish`, s | 13.1; 14.2; 8.4 | 11.9; 14.7; 11.8 |
| | `download`, s | 8.7; 10.4; 6.2 | 11.5; 10.4; 7.6 |

**Why it was removed.** Every metadata request then queues behind saturated storage servers, and adds packets to them. `TestOverloadIsRefusedAndEndsPromptly` (216 ms against 200)
and `TestFailoverUnderOpenLoopFailsNoOperation` (1.04 s against 1) failed, also with polls for commits alone. A claimed stat took two round trips instead of one, and a small get three instead of two.
The loss of the witnesses' quorum stopped calls at once, and left applied commits with an unknown outcome.
A reviewer (a model) found that the removal restores the earlier tree exactly. The fix worked, so the bug stays for these costs, and not for lack of one.

A second reviewer (a model) has read the argument and these figures. A fix exists, so the bug stays for that cost, and not because none is possible.

## Other uses of the monotonic clock, from reading the code

| Use | Effect of a suspension |
|---|---|
| Leadership | None. There is no leader lease: a quorum confirms each read. |
| Read leases, timeouts and retention on a shard | They end later. |
| A reader's lease renewal | It comes late, so the read can fail. Fragments never change, and are verified. |
| [Proposal deadlines](slow-link-put-replaces-later-put.md) | None, since they [count it too](suspended-leader-accepts-late-put.md). |
| [The age of a watch](skip-existing-omits-later-run.md) | None, since it [counts on both clocks](skip-existing-after-suspension.md). |
