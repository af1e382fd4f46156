# A run in one shard, against packs per shard

**Packs per shard stay.** A prototype of the other design used 10 to 25% less CPU to publish, and removed a run ten times as fast. Once both wrote to disk in the same way,
it published and read no faster. Commit `16b84fb0` has the prototype, and `86031cba` reverts it.

## Problem

[Packs per shard](packs.md) divide a run among 256 shards. So a pack holds every 256th file, a run of 500 MB has stripes of 2 MB, and a directory's files are not neighbours.
[Prefix delegation](object-format.md#the-run-as-one-commit) avoids all three, at the price of nine rules and a second route for keys.

## The prototype

- For 1,024 files or more, `publish` asks the leader of the manifest's shard to begin. That sends one request to each metadata server, every shard logs `Delegate` (D1, D2), and the owner logs its acceptance (D3).
- The files go to the owner by `CommitPack`, in path order, with up to 1,024 members or a full stripe in each pack. Every fsync, checksum and encryption is that of packs per shard.
- A new delegation shows that the prefix is empty, so no lookup precedes a pack.
- A home redirects a lookup or a write, and a write of one key always goes there first (D5). The manifest's lookup returns the route too.
- `download`, `verify` and the mount's read-ahead are unchanged. Their batched lookups follow the route, and their reads join neighbours.
- `rm --recursive` is one `RemoveRun` entry, which hides the prefix's versions. Ticks delete 1,024 rows each. `CPSTORE_REMOVES_BY_KEY=1` selects batched deletes instead.

It omits the following. Most of it would add work, so the numbers favour it.

| Subject | Omitted |
|---|---|
| Recovery | D7 to D9, and both open points of the design |
| Versions | The floor of D4 is stored but not applied. D1 does not look at staged members or recent removals |
| Refusals | If one shard refuses, the publish fails instead of falling back. That includes nested runs. Only a repeated publish completes an interrupted delegation |
| Batches | They go straight to a known owner, since their write ID is new. D5 would send each member to its home |
| `CommitRun` | Files become visible pack by pack. The intent, the fences of directories and the last lookup of each file remain. A real one would save those |
| `RemoveRun` | Its outcome row, counts, audit records, retention, tombstones, undelete, the fences of other runs, and the check of a grant on the whole prefix. Writes wait until the ticks end |
| Other routes | `--until` and staged publishes, `ListParts`, outcome queries, S3 read sessions, watch cursors, expiry and `locate` still use the home. A deleted bucket keeps its delegations |
| Tests | None of its own. `runbench` checked each downloaded byte and the empty listing after `rm`. The mount was not run |

## Numbers

[`runbench`](../docs/internals/benchmarking.md#whole-runs) with `--scale 0.5` (about 500 MB), 4+2, 256 shards, TLS, and 8 cores each for the servers and the client. The binaries alternated three times.
Other work loaded the 32 cores, with a load average of 25 to 120 at first and 20 to 40 in the later series, so trust CPU time more than wall time.
A cell has the median wall time, with the worst run, and then the median CPU time of the client and all servers, in seconds. Packs are commit `7a09040c`.

### Everything on one disk

| Shape | Step | v0.4.0 | Packs | Delegation |
|---|---|---|---|---|
| `Tiles` | publish | 6.18 (7.67); 18.2 | 2.04 (2.91); 7.6 | 1.17 (1.86); 5.6 |
| | verify | 0.89 (1.80); 4.2 | 0.82 (0.85); 2.3 | 0.54 (0.55); 2.2 |
| | download | 3.66 (4.05); 10.2 | 2.88 (3.12); 7.3 | 1.39 (2.78); 6.1 |
| | include | 0.39 (0.42); 0.85 | 0.20 (0.29); 0.55 | 0.18 (0.23); 0.36 |
| | 30 gets | 1.21 (1.33); 2.6 | 1.12 (1.86); 2.5 | 1.13 (1.96); 2.7 |
| | rm | 1.87 (2.44); 5.2 | 0.59 (0.78); 1.6 | 0.02 (0.07); 0.04 |
| `Chunks` | publish | 2.53 (2.96); 16.6 | 1.63 (1.84); 6.8 | 0.91 (1.00); 5.5 |
| | verify | 0.49 (0.94); 3.9 | 0.34 (0.40); 2.4 | 0.32 (0.55); 2.2 |
| | download | 3.68 (4.18); 16.1 | 0.89 (1.32); 5.5 | 0.80 (1.26); 5.3 |
| | include | 0.45 (0.48); 1.5 | 0.24 (0.28); 0.84 | 0.25 (0.34); 1.0 |
| | 30 gets | 1.25 (1.42); 2.7 | 0.94 (1.17); 2.5 | 0.92 (1.57); 2.6 |
| | rm | 1.39 (1.83); 4.8 | 0.28 (0.37); 1.1 | 0.03 (0.05); 0.09 |
| `Uniform8KiB` | publish | | 1.34 (2.11); 10.6 | 1.22 (1.33); 8.3 |
| | republish | | 0.68 (1.04); 3.3 | 0.90 (0.99); 4.4 |
| | verify | | 0.42 (0.44); 3.1 | 0.42 (0.51); 2.5 |
| | download | | 1.84 (2.31); 11.8 | 2.10 (2.96); 12.3 |
| | rm | | 0.86 (1.15); 4.6 | 0.03 (0.03); 0.06 |
| `SmallRuns` | publish | | 2.49 (2.53); 15.5 | 2.17 (2.29); 14.9 |
| | verify | | 1.49 (1.70); 8.5 | 1.30 (1.71); 9.1 |
| | download | | 5.75 (7.37); 43.7 | 5.69 (8.01); 45.9 |
| | rm | | 0.82 (0.92); 4.1 | 1.02 (1.14); 4.6 |

`SmallRuns` delegates nothing, so its differences show the noise. Both designs stored the other shapes in 1.51 to 1.58 times their size.
The publisher's peak memory was 410 to 450 MiB with packs, and 250 to 310 MiB with delegation.

### Without two confounders

That table suggests that delegation publishes 1.8 times as fast. Profiles showed two effects that belong to neither design.

1. **Large write calls.** The first prototype was slower than packs: its storage servers took 5 to 6 s of CPU, against 1.8 s. ext4 gives a large write large folios, which come from
   memory that the hypervisor has taken back. `dd` of 400 MB took 0.18 s of system time in calls of 512 KiB, 1.6 s at 1 MiB and 7.2 s at 2 MiB.
   So the prototype limits a call to 512 KiB. **Packs gain from that limit too,** and lack it above.
2. **Recently deleted inodes.** `runbench` deletes the source before it downloads. ext4's `recently_deleted` then took 39 to 48% of the client's CPU in a download.

The next series has the local files on tmpfs. There `publish` and `republish` cost each binary about 2 s more client CPU, for a reason that was not investigated. That lowers the ratios to v0.4.0.

| Shape | Step | v0.4.0 | Packs | Packs with the limit | Delegation | One object |
|---|---|---|---|---|---|---|
| `Tiles` | publish | 2.45 (2.60); 19.6 | 1.44 (1.73); 10.1 | 1.00 (1.33); 8.1 | 1.15 (1.38); 7.2 | |
| | verify | 0.43 (0.48); 3.8 | 0.25 (0.30); 2.3 | 0.25 (0.30); 2.4 | 0.27 (0.30); 2.1 | |
| | download | 0.87 (0.91); 5.9 | 0.42 (0.52); 3.2 | 0.38 (0.48); 3.1 | 0.46 (0.47); 3.2 | |
| | rm | 0.81 (0.90); 4.5 | 0.21 (0.23); 1.0 | 0.17 (0.24); 1.0 | 0.02 (0.03); 0.04 | |
| `Chunks` | publish | 2.37 (2.43); 19.1 | 1.49 (2.04); 10.4 | 1.21 (1.34); 8.4 | 1.21 (1.30); 7.3 | 0.72 (0.73); 3.4 |
| | verify | 0.46 (0.47); 4.1 | 0.29 (0.36); 2.4 | 0.30 (0.30); 2.5 | 0.27 (0.29); 2.2 | 0.23 (0.26); 1.8 |
| | download | 1.00 (1.04); 6.4 | 0.52 (0.53); 3.8 | 0.47 (0.48); 3.6 | 0.46 (0.46); 3.3 | 0.50 (0.53); 2.4 |
| | rm | 0.87 (1.09); 4.6 | 0.23 (0.27); 1.1 | 0.24 (0.26); 1.1 | 0.02 (0.03); 0.06 | 0.02 (0.03); 0.04 |

A third series put the prototype on commit `04234869`, which restores direct I/O for large fragments, and gave neither design the limit.
Packs published `Tiles` in 1.20 (1.48); 8.9 and `Chunks` in 1.28 (1.43); 9.0. Delegation took 1.46 (1.57); 10.2 and 1.75 (1.79); 10.7. The other steps were as above.

## Where the time goes

`perf`, on one run like `Tiles`, as shares of each side's samples.

| Step | Side | Packs | Delegation |
|---|---|---|---|
| publish | Client | Reading, hashing and encrypting members 32%; TLS and sending 26%; the scans 11% | 34%; 27%; 13% |
| | Servers | Applying entries 17%; receiving 9%; writing fragments 12%; context switches 14% | 16%; 14%; 11%; 13% |
| verify | Client | Receiving with TLS 42%; decrypting spans 22% | 47%; 26% |
| | Servers | TLS and sending 36%; lookups 7% | 41%; below 7% |
| download | Client | Creating and writing files 76% | 71% |

The profiles have the same shape. What remains is paid for each byte or each file, and delegation saves only what is paid for each pack.
Joined reads had already removed most of that from packs per shard, because a window of 16,384 paths holds 64 neighbours of each pack.

One cost is in both and in no benchmark. After any removal in the last hour or two, `findRemoval` reads one row for each new member, which was 40% of the time to apply a publish. [A later entry](run-speed.md) follows up on this and on the limit.

## Verdict

The [rule](object-format.md#choosing) keeps delegation only if packs miss the targets and delegation meets them. These are the gains over v0.4.0 in the second series, on `Tiles` and `Chunks`.

| Target | Packs with the limit | Delegation |
|---|---|---|
| publish, 2.5 times | 2.45; 2.0 | 2.1; 2.0 |
| verify, 2.5 times | 1.7; 1.5 | 1.6; 1.7 |
| download, 1.5 times | 2.3; 2.1 | 1.9; 2.2 |
| rm, 3 times | 4.8; 3.6 | about 40 |
| CPU of those four, 2.5 times | 2.3; 2.2 | 2.7; 2.7 |

Both miss the targets for `publish` and `verify`. No layout can meet the latter here, since one object of the same bytes is read only twice as fast as v0.4.0's run.

Delegation alone meets the CPU target, and about 40% of that lead is `rm`. Its ticks run after the step ends: in the next 2 s, the metadata servers used 0.6 s more than when idle. So did those with packs.
Without `RemoveRun`, batched deletes in one shard were no faster than in 256 (0.59 s, against 0.51 and 0.65 s, in single runs).

So the rule is not met. About 15% of the CPU does not pay for a second route, a permanent row on every shard, one shard's load for a whole run, and the omitted recovery rules.

Not measured: hard disks, a network with latency, and runs of millions of files. Full stripes and path order should matter more on hard disks, and one shard's apply loop should limit very large runs.
