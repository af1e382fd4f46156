# The full cluster with a key for each client

v0.3.0 ran once on 240 storage servers; the [figures](#figures) are below. Its p99 at 190,000 ops/s was four to five
times the floor's. [v0.2.0](earlier-fleet-figures.md) had 85 and 59 ms on other machines, with one key and no floor. The two releases did not
run on the same machines, so a regression is neither shown nor excluded. A [later comparison](fleet-comparison.md) on 30 servers found none.

## The machines

During 4 s without a failure, steal time was 0 to 21% on the metadata machines, and over 10% on eight of them. In 1 s, it was 55% on the
worst generator. That generator delivered 945 of its 1,397 ops/s, and the whole cluster had 455 refusals a second, so it accounts for nearly all of them.
The floor, four minutes after the run, also collapsed on that generator. But the median generator's p99 was five to six times the floor's,
so slow generators do not explain the tail. The median of each second's get p99 fell from 245 ms in the first 110 s to 110 ms in the last 45 s.

## Traces

| Mean ms at 190,000 ops/s | Median get | Slowest 1% | Median put | Slowest 1% |
|---|---|---|---|---|
| Client admission | 0 | 297 | 0 | 110 |
| In the metadata server | 10.4 | 268 | 12.6 | 199 |
| Transit to and from it | 7.6 | 108 | 7.3 | 149 |
| In storage servers | 0.1 | 1 | 9.8 | 9 |
| Transit to and from them | 6.7 | 75 | 9.0 | 120 |

At 380,000 ops/s, the median get spent 93 of its 141 ms in transit, and the slowest 1% waited 1,219 ms for admission.

A metadata machine received 50,000 to 74,000 segments a second, the tunnel's included, while cpstore used 1 to 2 of its 6 cores. The mean confirmation round
took 3 to 7 ms on most machines with little steal time, and 8 to 18 ms on those eight.

## Untested explanations

- Raft's pacing was removed, and a prototype of it [saved 17% of the packets](raft-packets.md). Quorum rounds saved 7%.
- A quorum round waits for one follower until its hedge, which may cost more when many machines stall briefly.
- A client has only 63 ops/s here. One slow answer can shrink its window for that server to 1, and its next operations then queue behind one slow request.
- Lookups wait for the applier for 1 s after a backlog of 200 ms.

## Also seen

- After three storage servers had been down for 15 s, the rebalancer moved fragments for the remaining 5 minutes, on disks that were about 5% full.
  About 100 rounds logged failed moves. In 45 the stripe was no longer referenced, and in 32 too few of its fragments existed. That fits
  objects that were reclaimed meanwhile, and no get failed as unreadable, but `fsck` was not run.
  That build rebalanced by the map's sizes, which was [removed afterwards](disk-index.md#rebalancing).
- The check of the history took a minute, so the floor at 380,000 ops/s did not finish before the machines were released.

## Figures

| Offered, ops/s | Seconds | Delivered | Put p50; p99, ms | Get p50; p99 | Median generator's put; get p99 | Worst generator's | Refused |
|---|---|---|---|---|---|---|---|
| 190,000, with the failures below | 300 | 189,075 | 40; 426 | 26; 446 | 291; 330 | 1,040; 1,163 | 0.24% |
| 190,000, network floor | 30 | 189,457 | 16; 103 | 14; 89 | 61; 50 | 26,477; 25,297 | 13,376 errors |
| 380,000 | 30 | 373,910 | 204; 1,147 | 141; 1,204 | 696; 1,044 | 1,704; 3,080 | 1.5% |

- The 68 million operations had no violation. The only errors were 26 puts of the late-commit check that failed as unavailable.
- **The p99 targets are missed:** the floor's for gets and 1.25 times that for puts, and 100 and 150 ms at twice the peak.
- The slowest 1% of gets spent 297 ms in their client's admission queue, 268 in a metadata server and 183 in transit.
  The floor was not measured at 380,000 ops/s.

### Failures

During the 5 minutes at 190,000 ops/s. No operation failed, other than the refusals above. A p99 is the median of each second's.

| Period | Put; get p99, ms | Longest operation |
|---|---|---|
| The first 110 s, without a failure | 301; 245 | 6.0 s |
| A metadata machine loses power | 594; 664 | 2.9 s |
| Three storage machines lose power | 512; 639 | 4.2 s |
| A metadata machine is partitioned | 252; 193 | 2.4 s |

- **The target of no operation longer than 1 s is missed**, also without a failure.
- Of the commits that were delayed by 10, 15 or 30 s, 6,722 succeeded and 6,120 were refused.
- 500 conditional writers replaced one key 40 times a second for 45 s, beside readers that paused for 15 s, with no error or violation.
