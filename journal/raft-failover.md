# Failover

A dead leader host must be replaced in all its groups within 700 ms, without spurious elections and without much idle
traffic. With Raft's own timers that means a heartbeat per group about every 50 ms: 20,000 messages/s for 257 idle groups
on three servers (calculated, not built), and a random timeout whose split votes cost a second timeout.

## Design

Liveness is per peer: one batch every 50 ms, and 400 ms of silence marks a peer as down. Followers of that peer call
`ForgetLeader` and campaign in an order that rotates with the group ID, 100 ms apart. Raft's own timers run ten times
slower as a fallback. Three idle hosts with 256 groups each used 0.05 cores together (one run).

- Timers count event loop ticks, so a paused or starved host suspects nobody when it resumes. Pre-votes stop a host that
  is wrong on its own.
- A batch counts as a sign of life only if its sender hears the receiver. That turns a one-way partition into a failover,
  after two timeouts instead of one.
- A peer that refuses connections is down after 100 ms of silence (`tail-latency.md`).
- A new incarnation in a batch reveals a restart that was shorter than the timeout.
- A leader whose log write hangs for 1.5 s transfers its groups. A transfer needs no disk on the old leader. If every
  disk hangs, nobody accepts, and nothing changes.
- A candidate does not campaign again while its vote is unsynced, and its delay doubles, so slow disks cannot livelock it.

`TestFailover` measures simulated time until all 64 groups have applied an entry under a new leader, with 1 ms of network
delay and followers whose logs differ. The figures are from five runs; real disks add two or three fsyncs.

| Fault | 3 voters | 5 voters |
|---|---|---|
| crash or partition; one-way partition, after the leader's own 400 ms | 395 to 460 ms | 410 to 550 ms |
| crash and immediate restart | 15 to 50 ms | 140 to 255 ms |

## What failed

- **Split votes with five voters.** At first, any replica that refused a pre-vote because its log was longer campaigned at
  once. With five voters two did so together, and failover took 770 to 815 ms. The shortcut now applies only to three voters.
- **Edge-triggered suspicion** (found by reading). A follower forgot its leader only at the tick when the peer went
  silent. In a one-way partition the leader's next append restored it for good. The check now repeats at every tick.
- **A restart deposed the next leader.** `TestFailover/restart` took 1.5 to 1.6 s in 5 runs of 100, with five voters. A
  message trace showed two causes. Followers forgot any leader on a host whose incarnation had changed, even one elected after
  the restart, when a late batch made them notice it late. A candidate then deposed that leader, but the other followers
  still trusted it, because its host was alive, and ignored all requests until Raft's own timeout. A follower now remembers
  the incarnation that leads it, and forgets its leader when a candidate has entered a higher term. 200 runs took at most 260 ms.

## Votes wait for the candidate's fsync

With asynchronous storage writes, Raft sends `MsgVote` before the candidate's term is durable, and two other votes elect
it. After a crash it could win the same term again and write different entries under one term and index. The request is
held until the fsync, which costs one fsync per election.

## Refusals wait for the new leader

During a transfer the leader redirected proposals to its successor, which was not elected yet and redirected them back. The client then
waited 50 ms, or for the announcement, which a server sends at most every 100 ms. A replica now holds its refusals while a transfer or an
election is in progress, and answers them with the new leader. Only refusals are delayed, so no safety argument changes.

In simulation, with 16 clients and 2 ms round trips, the slowest operation of a graceful shutdown fell from 47–69 ms to 10–17 ms
(25 runs each of `TestLeaderTransferCostsClientsOnlyRoundTrips`).

That was also the first, wrong guess for a put of 125 to 175 ms in 7% of the runs of `TestLeaderOfHotShardGivesAwayItsOtherGroups`. A trace
showed no transfer there. The shard's leader lacked the new bucket, because it watched the map at a follower of the control group, which learned
the commit index only two ticks later. The control group now sends the appends that only announce a commit index.

## Announcing at the election

`TestFailoverUnderOpenLoopFailsNoOperation` exceeded 1 s in about one run of 150. While a metadata server is down, the others poll the witnesses without a pause.
That uses up the storage servers' spare packet rate in this test, so each round trip to them takes 60 to 100 ms. A failover needs four in sequence: for the votes, the first entry, the term start and the map.
The first two also wait for the request in flight. The leader announced itself only after all that, so a client whose probes were paused paid up to two more for its commit.

An elected leader already accepts proposals and reads, so it now announces itself at once, and again when it is established. That is one more packet for each client, within the same rate limit.
An announcement only selects where a client sends a request, so no safety argument changes.

| The slowest put of a run, in simulated time | Runs | Median, ms | p90, ms | Runs from 900 ms |
|---|---|---|---|---|
| Before | 320 | 643 | 900 | 33 |
| Announced at the election | 320 | 637 | 787 | 2 |
| Instead, the votes and the first entry overtake the request in flight | 60 | 653 | 880 | 3 |

These are from a copy of the test with a load of 3.5 to 4 s. Overtaking added to the same queues, gained nothing beside the announcement either, and was dropped. The test itself failed 3 of 480 runs before, and 0 of 480 after.

Two of 480 runs of that copy with the announcement, one of them also with overtaking, had another pattern, which 484 runs without it did not show. After the failover, puts fell from 300 to 130 a second and waited over 1 s for admission.
Their commits took under 30 ms, but their fragment writes 150 ms. The guess that the polls queue at the slowest witnesses was wrong: [clients avoided healthy servers](bugs/avoided-servers-overload-the-others.md).
