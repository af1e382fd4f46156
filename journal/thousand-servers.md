# Costs that are products, on the way to 24,000 disks

`bin/manyservers` runs a cluster as processes, and profiles each phase. The runs below had 2,880 to 14,400 disks on a machine of 32 cores that
other work kept at a load of 20 to 130. Each is a single run, so they locate costs and do not compare speeds closely. [The map](client-map.md) has its own entry.

## Found and fixed

| Cost | Evidence | Change |
|---|---|---|
| Digests: disks × shards, all at once after a restart | 45% of the metadata servers' CPU. At 2,880 disks, 687 exchanges timed out and were repeated | Two processors per server compute digests. A storage server has one request open at each. An unanswered shard is retried after up to 6 rounds |
| Those reads, and the verdicts', shared the clients' limit | At 7,200 disks: "this server has 32768 reads pending", and clients failed | Background reads have 4,096 of the 32,768, in the order of arrival. That error did not recur at 14,400 disks, although with the default timers instead of 60 s |
| Each heartbeat scanned all disks for each led shard | 4% of the CPU at 2,880 disks | A leader follows the changed disks |
| After a restart, each shard's report listed every disk | By count, 14 MB a second at 24,000 disks, and above the limit of a heartbeat if a server leads 76 shards | A report names at most 1,024. Beyond that it has no `open_count_sum` |
| The deleter asked for every shard's status in each of 32 phases | 21% of an idle server with 4,096 shards | It first checks for queued deletes |
| A stripe beside an excluded rack scanned every disk | [The paused rack](bugs/paused-rack-stalls-put.md) | The best of 256 draws |
| Moves off over 512 flash disks scanned every stripe; each moved fragment scanned every disk | By reading; not measured | Each scan samples 512 disks; an index by server |
| `status --wait` polled every server four times a second | By reading | It pauses for twice the time of a poll, up to 2 s |

**Why the shorter report is safe.** Its readers accept `suspect_disk_ids` only with the `open_count_sum` of their own map. Without it, `maintenance start`
asks for another try, and the shard counts as not counted. A disk leaves a leader's candidates only once it is audited. It needs another audit only after its
record changes, which adds it again. A recovery of the map may break that, so it causes a full scan.

Backing off from a shard that *defers* a comparison was tried and dropped. A deferral is how a disk waits for a repair, and the two processors already bound its cost.

## Requests that outlived their senders

At 1,000 servers, each metadata server grew to 2 GiB after a cold start, although a storage server has only one comparison open at each. But a handler's context ends only with its connection.
A sender gives up after 2 to 10 s and asks again, and its earlier request stayed in the queue, to be computed for nobody. Comparisons and verdicts now leave their queues at the sender's deadline.

| Mean memory of six metadata servers, on 8 reserved cores of a loaded machine | Before | After |
|---|---|---|
| 80 servers × 24 disks, 2,048 shards: first start, which saturated the cores; one run each | 554 MiB | 110 MiB, but not healthy within 60 s: Raft peers timed out for lack of CPU |
| 50 servers × 24 disks, 1,024 shards: cold start, in three alternating runs | 204, 135, 129 MiB | 116, 112, 114 MiB |
| Its time until every disk was audited | over 60, 36, 33 s | 36, 30, 37 s |

"After" also has the idle ticks below. The queue grows only while the servers are overloaded, as in the first pair. With these changes and the next section's, [1,000 servers with 24 disks](../docs/reference/scale.md#many-servers-on-one-machine) finish in 92 GiB.
A metadata server had 479 MiB after that cold start, and 832 MiB four minutes later; that growth was not profiled. With one disk each, 1,000 servers also passed 12 kinds of killed, paused, cut-off
and lossy servers and racks at 1,000 operations a second, in one run on idle cores: no operation failed, and the longest took 0.80 s.

## A storage server's memory

The live heap of a server with 24 nearly empty disks was 15 MB, and the collector lets it double.

| Part | KB for each disk | Change |
|---|---|---|
| The index's memtable | 270 | 32 KiB instead of 256. Each checkpoint is flushed at once, and a large one bypasses it |
| Pebble's log writer, although the log is disabled | 110 | none; it has no option |
| Its commit queue, manifest writer and empty cache | 100 | none |
| Metrics | 18 | none |
| Zeros for the reserve file, as garbage at each start | 512 | one static array |

With both changes, 20 such servers had a mean of 22 MiB instead of 29 under a light load, and 27 instead of 33 after a cold start, in one run each.
The map adds about 0.5 KB for each disk of the cluster. A storage server keeps all of it, since a recovery may ask for its copy.

## Idle shards

Six servers with 4,096 shards and one operation a second used 2.46 cores before these changes, and 1.93 after. The guess that ticks were most of it was wrong:
in the profile of the second run, committing and applying them is about 40%, the Raft timers 13%, and the loops that poll every replica's status 13%.

An idle shard now ticks up to eight times less often. Without any load, six servers went from 2.56, 2.71 and 2.56 cores to 2.01, 1.97 and 1.85, in alternating runs on 8 reserved cores
of a loaded machine. What remains is mostly cache misses in loops over all replicas: the Raft timers 21%, the polls of their status about 17%, and garbage collection 10%. Stopping an idle group's timers was not tried.

**Why it is safe.** Every timer's margin covers 1 s that the first tick after its command may claim from before it. The state machine keeps that cap: it raises it to 8 s only while its latest command is a tick,
and any other command clears that flag. A longer tick's interval starts when its proposer saw the previous tick applied, which follows every earlier command. So no choice of a leader can make shard time too fast.

| Risk | Answer |
|---|---|
| A command after skipped ticks loses their time, so sparse writes would slow leases and retentions up to eightfold | The server proposes the skipped tick first. A command of repair, a concurrent command or an election still loses up to 6 s once |
| Ticks are the only writes of an idle server, from which it learns that its disk hangs | It keeps about 32 in each round, so nothing changes below 64 led shards |
| A timer fires late | By a 32nd of the shorter of `read_lease` and `stage_timeout` at most |

An earlier design had the tick name the index of its predecessor. The entries of state comparisons would have voided that every 10 s.

**Review.** A model that had not written the code followed each use of shard time, and found none that a long tick makes early. v0.4.0 caps the tick itself, so the proposer need not.
A recovery stamps rows without ending the idling. Its own wait of 5.5 s and the lease's margin cover the 8 s. It added no test.

## Left as they are

| Cost | Measured | At 24,000 disks and 256 shards |
|---|---|---|
| One comparison of a disk with a shard | 20 to 30 µs beside its fragments | 2 to 3 minutes of one core for a pass over empty disks, shared by the metadata servers |
| A leader's state for each reopened disk, for 1.5 × `stage_timeout` | 100 bytes | 600 MB over all metadata servers |
| A row for each reopened disk in each replica | by count | 18 million rows. One audited epoch per shard would replace them, but changes the log's format |
| Deletes and verdicts: a request per disk and metadata server | by count | with 36 metadata servers, 1,200 and 2,400 a second at each |
| The control leader's plan, status and heartbeats | 36 ms a second; 84 at 48,000 disks (`BenchmarkIdleSecond`) | the same |
| `status` | 210 bytes a disk | 5 MB |

**Review.** A model that had not written the code read the background reads, the digests and the shorter report on the metadata servers' side, and found no defect.
