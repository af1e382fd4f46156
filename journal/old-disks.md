# Old metadata disks

## Problem

A metadata server that returned with a slightly old disk voted, and acknowledged puts were lost: always while the other holder was down, and in 8 of 10 runs with
every server up. The check at the start compared the store's sync count with what other nodes had *happened* to save. A co-voter saved a count only with its next log
write, and a storage server up to 4 s later. Three earlier fixes (`bugs/short-rollback-loses-commits.md`, `bugs/reused-term-joins-histories.md`,
`bugs/resumed-server-loses-commits.md`) narrowed that window or reported the loss afterwards.

Two things must hold together: an old disk never causes a wrong answer, and after a power loss two of three servers serve without the third. Servers A and B cannot
tell "A and C committed x, and A forgot it" from "nothing happened", unless a third durable copy of something preceded the acknowledgement of x.

## Options

| Option | Verdict |
|---|---|
| A vote floor: after a start, a voter waits for the positions of n − quorum + 1 co-voters | Prototyped before this change. It lost no put in 10 runs, but 2 of them stayed unavailable, and after a power loss two of three servers wait for the dead one by design. It failed 23 of 218 metadata tests. Not built again. |
| A floor from the witnesses, which record each shard's log position | Equivalent in safety to the choice, but a request grows with the shards instead of the servers, and a floor needs rules for joint configurations, snapshots and generations. It keeps an old disk in service, where the choice replaces it. |
| Witness every commit | One more round trip and fsync on every put, and the witnesses' load grows with the peak. |
| Record at the witnesses *beside* the replication | No added latency, but the record may name an entry that only the dead leader has. A and B then wait for it. So the record must follow the quorum's fsync. |
| Record only that a voter has fallen behind, as Kafka's in-sync replicas do | Nearly free. But if B was behind at the power loss and C stays dead, A cannot prove that it is intact, so the group waits for C. |
| **All voters, or else witnessed sync counts** | Chosen. Nothing is added while all voters keep up, but a commit waits for the slowest of them, for at most 5 ms. A request has one count per metadata server. |

The rule sits in one place: Raft receives a vote or an acknowledgement only when it is safe (`multiraft/tally.go`). Holding back the *commit index* instead would have
needed changes to the saved hard state, to snapshots and to the commit position in election messages, which all follow Raft's commit index.

## What the model changed

`test/model/old_disk.pml` (8.3 million states) was written before the code, and each rule has a variant that fails without it.

- **The first design was wrong.** It took a unanimous election as safe, because the other voters remember their votes. They do, and Raft therefore grants the *same*
  candidate's request again. A leader that was rolled back to before its campaign led the same term twice, with other entries at the same indexes. A vote now names
  the candidate's incarnation.
- **A fence is needed**, not only a read of the count. A leader's record of an acknowledgement can arrive after its sender has been rolled back and has passed its check.
- **Frames alone do not order two copies.** A copy that ran for five writes has a lower count than its paused original, which lacks them. So the count begins with a
  start number, which the witnesses assign.
- **A machine that resumes from an old memory image as a leader is [not covered](bugs/memory-image-reuses-log-indexes.md).** It appends other entries in its own term before it can notice anything. The model has
  only the original that resumes after a copy has run.

## What the review changed

A reviewer, a model that wrote none of the code, showed four defects with tests.

- **A sole voter was unanimous by itself.** A group has one voter for a moment after each recovery. That voter's old disk then served a second history beside the other two.
  The model has a fixed configuration, so it could not show this. A sole voter now always needs the witnesses, and so does a joint configuration that leaves one: the disk
  may hold that change without its commit index. With `replica_count = 1` every commit therefore takes the extra round trip.
- A leader that lost the witnesses before its first commit found no healthy successor, because Raft had not received their acknowledgements.
- A stalled leader appended without a limit: 140 MiB in 3 minutes. It now refuses proposals after 10 s.
- With one voter dead, the voter with the longest log may be cut off from the witnesses, and nobody is elected. That takes two faults, and stays. Relaying the
  request through the other voter would end it.

## Starting without the witnesses

Requiring the witnesses at each start would have been simplest. But the control group then could not start before the storage servers, could not register moved ones,
and `status` could not name the cause. So an unverified store runs, and counts only in unanimous decisions. Its count is frozen meanwhile: without that, the model
loses a commit, since the store's own writes carry it past the recorded count.

## The two reproductions

A tester, a model that wrote none of the code, ran both scenarios of the problem on separate processes, ten times each, on a loaded machine. Each restarts a server from
a snapshot that lacks the last puts, and then expects the acknowledged contents and a healthy `status`.

| Scenario | Wrong answers | Healthy at `4db4d1f8` | Healthy with the change below |
|---|---|---|---|
| The other holder is down; all gets fail with 503 until it returns | 0 of 20 runs | 1 of 10 | 10 of 10 |
| Every server is up | 0 of 20 runs | 5 of 10 | 10 of 10 |

The old disk passed the check at the start, and failed its verification 10 ms later. A serving server cannot replace its store, so it quarantined the store and exited,
and stayed down without a supervisor. The witnesses' answers to that check already had their recorded count, but nothing read it. The check now compares it too, and
the server rejoins with an empty store in the same process (`TestOldDiskRejoinsWithoutARestart`). An intact store still passes, since the verification makes the
same comparison with any quorum. No request is added. Safety still rests on the verification's fence, and a server still exits if only that finds the rollback,
as when all its co-voters answer before any witness runs.

## What stays

`lost_commits.go`, `history_conflict.go` and `history_id.go` are not unreachable. A cluster is at revision 3 during its upgrade, a majority or the witnesses can be
rolled back together (as by restoring every virtual machine from snapshots), and backups compare history IDs. Their tests now roll the witnesses back. The three
known issues of that detection needed a single old disk to vote, which no longer happens, so their tests now roll the witnesses back too.

## Cost at 1,000 servers with one metadata server down

Each metadata server that shares a group with it has one request in flight, to 2m + 2 witnesses, whatever the number of shards and storage servers.

## Cost for `peak`

`6262b19` against `ec19e51`, which also has the first witness group (six members) and other fixes. One idle 32-core machine, `cpstore dev`, three alternating runs of 30 s each, in their order.
No run had an error or a violation.

| Load | Figure | v0.4.0 | With the rule |
|---|---|---|---|
| Closed loop, tmpfs | ops/s | 27,008; 38,665; 39,530 | 35,261; 36,502; 37,544 |
| | CPU µs per operation | 743; 581; 579 | 632; 610; 599 |
| | put p50, ms | 13.0; 7.9; 7.7 | 10.4; 9.2; 9.0 |
| | put p99, ms | 34.3; 22.8; 22.3 | 29.3; 20.6; 20.1 |
| 6,000 ops/s, disk | put p50, ms | 5.2; 5.2; 4.7 | 5.4; 5.6; 5.5 |
| | put p99, ms | 12.0; 14.1; 11.3 | 11.5; 11.8; 13.1 |
| | CPU µs per operation | 1,298; 1,321; 1,260 | 1,299; 1,346; 1,309 |
| The same with one of three metadata servers down | put p50, ms | 5.1; 4.6; 5.1 | 8.7; 8.4; 8.9 |
| | put p99, ms | 12.9; 9.8; 11.1 | 17.5; 17.8; 27.4 |
| | get p99, ms | 5.7; 4.9; 5.2 | 5.9; 6.0; 6.2 |
| | CPU µs per operation | 1,080; 1,043; 1,112 | 1,425; 1,452; 1,437 |

The host took much time from the first closed loop of v0.4.0. Against the other two, the rule costs about 6% of the rate and 5% more CPU: a commit waits for the slowest voter.
With a server down, the put p99 is 1.5, 1.5 and 2.1 times that of the healthy cluster, where the target is 2. The witnesses share the one disk with everything else here.
The 5 ms before a late voter's commit goes to the witnesses were not tuned. [Separate machines](fleet-comparison.md#pairs) show a similar cost.
