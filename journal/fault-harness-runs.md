# Runs of the fault harness, and the mutants that it detects

## Runs

Every run makes native calls and uses two gateways. The first two rows cover all nine topologies, and take 10 min on 32 cores with the data on tmpfs:

```sh
FIRST_SEED=73100 LOCAL_SEEDS=9 LOCAL_JOBS=9 SIMULATED_SEEDS=48 make faults
```

| Setting | Runs | Checked operations | Faults | Violations | Slowest recovery | Slowest reclamation |
|---|---|---|---|---|---|---|
| real processes, 2 min each | 9 | 2,124,123 | 263 | 0 | 5.5 s | 21 s |
| simulated | 48 | 896,729 | 1,471 | 0 | 3.8 s | 397 s |
| only `flash-failure`, real processes, 1 min each | 2 | 1,358,200 | 20 | 0 | 0.3 s | 27 s |
| only `flash-failure`, simulated | 4 | 26,205 | 40 | 0 | 0.1 s | 392 s |
| separate machines, concurrently for 3 min | 4 | 573,268 | 83 | 0 | 5.7 s | 34 s |

Each of the first two rows includes every kind of fault of v0.4.0 except `flash-failure`, which only two seeds in 18 can draw. Its own runs
use the seeds 73288 and 73293, and in simulation also 73306 and 73311.

**Separate machines.** Four machines ran `cpfault external --fsck` against a [fleet](../docs/internals/benchmarking-a-fleet.md) of 5 metadata servers, 16 storage
servers and 2 gateways, with TLS, 256 shards and 8+3 coding. The faults were 68 killed clients, 5 partitions, and 10 power losses that drop
unsynced writes, one of them of all metadata servers.

**Direct I/O.** The harness does not reach the path for queued large writes, so it was checked by a separate run on that fleet. All storage
servers lost power during 32 concurrent puts of 128 MiB. Each server had been writing with `O_DIRECT`, according to samples of `/proc/PID/fdinfo`.
The 51 objects acknowledged before the power loss and the 32 acknowledged after it matched their sources byte for byte.
No fragment needed a repair, and `fsck --verify-data` was clean.

## After the speed changes of v0.6.0

A tester (a model) also checked histories with a separate checker: 5 metadata servers, 28 storage servers under 14 machine labels, 256 shards, 8+3, object layout 3 and TLS, as processes on one machine.
The load had single keys, racing publishes and removals of numbered files, `--until`, waiting downloads, mounts and 206 watchers of one bucket. The faults were kills, pauses and partitions.

| Commit | Run | Records or checked operations | Faults | Violations |
|---|---|---|---|---|
| `0a98d7af` | that checker, default settings, 3 min | 140,802, about half of them watch events | 53 | 0 |
| `eaea0254` | the same for 7 min, and with short timers for 5 min | 310,941, likewise | 182 | 0 |
| `eaea0254` | `FIRST_SEED=92007 LOCAL_SEEDS=4 SIMULATED_SEEDS=6 make faults` | 331,188 | 246 | 0 |

Earlier runs of that checker found two wrong exit codes of `publish`: [after the manifest's commit](bugs/publish-denies-committed-manifest.md), and [for an expired part](bugs/expired-member-part-exit-code.md).

## The workload in detail

Four clients make native calls, and one call in five goes to a random one of two gateways. Timeouts range from a
few milliseconds to 10 s, so some writes end in doubt even without a fault. One seed in four adds a fifth client, with its own
access key and with connections that no fault wraps.

| Calls | Variants |
|---|---|
| put | plain, if-absent, if-version; 80% of 64 KiB or more, 15% inline, a few multipart or of several stripes; a source that fails; staged and abandoned; committed before, around or after `stage_timeout` |
| immutable content | in one group of keys in three: immutable puts, and puts of the last put's bytes in other parts, or of other bytes with its size |
| delete | plain, if-version |
| one write ID again | a retry through another client or gateway, a concurrent duplicate, a racing resolve; a retry or a resolve of any earlier write of the key |
| writes without a write ID | sequences on one key with idempotency keys, with the invocation IDs of the Go SDK, or from forked processes of the C++ SDK, whose different writes share IDs |
| delete bucket | of a write-once bucket that is never empty; of a bucket that is emptied under load and then created again; both have open uploads |
| retention | four more clients, each with one key in a bucket with a retention of 1.25 leases plus 5 s: puts, deletes, undeletes, a repetition of each, and gets by version ID; at the end the retention is shortened, and the bucket must become empty |
| expiry | four more clients write nested runs under a lifecycle rule of 20 s, and look them up until they are gone. No object may go early with one wrong clock, no manifest may outlive a file, and no run may be overdue after the faults |
| runs | two more clients each race up to four commands at a time on a run, a neighbour and a nested run: `Publish` of two directories that differ in one file; `DeletePrefix` of a run, of its parent or of one of its directories; `Download`, `Verify`, a wait for the manifest, gets of single files, and puts of other bytes over them. One race in three starts a removal during the last uploads of a publish. A third of the publishes, removals and downloads are interrupted, and most of those repeated. One group of runs in five is in a write-once bucket. Each group ends with a `PublishInPlace` of objects from S3, during which another client adds, overwrites or deletes one, or removes the prefix |
| publish until | one racing command in eight publishes a directory with `Until` while it passes through three drafts: shorter, longer, reversed and renamed files, with restored times. Half of the tries are interrupted and restarted on another client, and an operator aborts running uploads. A visible draft is an integrity violation |
| quota | one more client fills a bucket with a quota, and deletes half when a put is refused. It checks the bound and each refusal, repeats a committed put while the bucket is full, and the refused one once there is room |
| get | whole, a range, in pieces over up to three leases, or all keys of a group in one batch |
| stat, wait, list | listings with a start key and a page limit |
| watch | four watchers: one reads continuously; three pause and resume from their cursors on other clients, one of those in a write-once bucket, and one with a suffix and also from older cursors or none |

Keys come in groups of eight, with Zipf 1.1 over the groups and within them. A group is hot for 16 to 2,048 calls, and is then
only read for a time that ranges up to the whole run. At its retirement every write in doubt is resolved, every object is read
and, once the watchers have reported it, deleted, and the histories are checked. So disk usage is bounded, and a retired key keeps only a summary of its puts in memory.
About one call in five goes to one of those two buckets. A key's history continues across the incarnations of its bucket.

A run ends with `contention` in the healed, empty cluster, of 160 puts for each shard: 40,960 puts of one key with 256 shards.

A prober also has one key in each shard, which it writes during replica moves and after each round of faults. Each write requires the
last version, so a lost commit shows at once.

## The fault that exposes each mutant

| Removed | Fault | Violation |
|---|---|---|
| the abort fence | none needed | durability |
| the read lease | none needed | retention |
| a retained version's reference to its fragments | none needed | retention, durability |
| the wait of a pack for its last span | none needed | durability |
| the offsets of the ranges that a rewrite copies | none needed | integrity |
| the search for rewritten stripes | `recover`, in simulation | durability |
| the second half of the retention | none needed | retention |
| the wait of expiring files for their manifest | none needed | contract |
| the outcome record | `lost-replies` | exactly once |
| read confirmation | `isolate-leader` | linearizability |
| the confirmation after a provisional reply | `isolate-leader` | linearizability |
| the confirmation round of forwarded lookups | `depose-leader` | linearizability |
| the rule that a lookup joins no batch in flight | `hot-key` | linearizability |
| the fsync before a fragment's acknowledgement | `total-power-loss` | durability |
| the fsync before a leader counts its own copy of an entry | `total-power-loss`, `slow-disk` | exactly once |
| checksum verification | `flipped-bits` | integrity |
| the empty-disk rule | `empty-disk-failover` | linearizability |
| the witnesses' record of a response that is not unanimous | `rollback-failover` | durability |
| a bucket's ID across its incarnations, and the bucket check of `resolve` | none needed | monotonicity, exactly once |
| the list of SDKs whose invocation IDs are unique | none needed | exactly once |
| the cluster's time | `clock` | clock tolerance |
| the collector's capacity, and the deletes that a failed condition queues | none needed, with 256 shards | reclamation |
| one entry per disk from each batch of the index | none needed, with `-lease 15s` | healing |
| the comparison of open files with their paths | `lost-segments`; `copied-files` | durability |
| the retention of a returned disk's old fragments | `returned-disks` | durability |
| the log's queue | `blocked-log`, on real processes only | progress |
| the scan for a cursor that precedes the change log | `kill` | watch |
| the rule that a failed condition causes no event | none needed | watch |
| the immutability that identical bytes inherit | none needed | immutability |
| the commit index in appends that change the configuration and in votes, and the detection of lost commits by terms and by history IDs | `replica-move` | durability |
| the commit index in votes | `replica-move-loss` | progress |
| a removal's abort of a publisher's intent | `delay` | runs |
| the check of runs after a recovery | `recover` | runs |
| the gap between the versions of two generations | `recover` | linearizability |
| the unknown outcome of a write that a recovery may have lost | `recover` | exactly once |
| the term starts that exclude a survivor's overwritten entries | `recover` | exactly once |

The empty-disk rule has two checks: a server runs only the replicas of its store ID, and accepts batches only from listed stores.
That mutant lacks both. Two more lack one each, and must fail `TestDamagedServerDoesNotVote` or `TestBatchFromUnlistedStoreIsRefused`.
