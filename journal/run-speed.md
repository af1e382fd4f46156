# Following the bottleneck of a run

## Problem

With [packs](packs.md) and [batched reads](batched-reads.md), an idle machine still missed the targets against v0.4.0. `publish` was 2.15, 1.9 and 3.0 times as fast on `Tiles`, `Chunks` and
`Uniform8KiB`, against 2.5, 2.5 and 5. `verify` was 1.7 and 1.6 times as fast, against 2.5. `SmallRuns` was published 10% slower.

## Where the time goes

Timestamps in the client, on an idle machine with 8 vCPUs for the servers and 4 for the client. This is the fastest of three runs, in milliseconds, after the first three changes below.

| Shape | Scan | Connections, intent and fences | Packs | Second lookup | Second scan | Manifest | Exit |
|---|---|---|---|---|---|---|---|
| `Uniform8KiB` | 401 | 53 | 1,220 | 148 | 134 | 76 | 38 |

The command took 5.85 s of the client's CPU, or 71% of its vCPUs from start to end, and 8.7 s of the servers', nearly all while the packs were sent. So no queue or window limits it, and no profile has one large item.

| Side | Shares of the samples, on a loaded machine |
|---|---|
| Client | The kernel's opens, stats, leases and reads 36%; AES for the span and the connection 12%; page faults 7%; sending 6% |
| Metadata servers | Applying entries 39%, of which the two skip lists are a quarter; garbage collection 9%; the log 7%; compaction 5%; lookups 4% |

`verify` of `Tiles` spent 34% of the client's time in AES, since each byte is decrypted for the connection and for its span. [A MAC alone](detached-payloads.md) was rejected.
Its first 90 ms start the process, connect and decode the manifest, which is a quarter of the 340 ms that the target allows.

## Changes

| Change | Measured by | Before | After |
|---|---|---|---|
| A settled file is scanned and read through a bare descriptor, with one `fstatfs` for each scan, no second `read` and `O_NOATIME` | The client's samples in the first scan and the reads of `Uniform8KiB`, loaded, one run | 2,006 and 2,873 | 1,220 and 1,556 |
| A settled state is conclusive at once | Not by itself. It removes a sleep of 20 ms from each `publish` | | |
| A prompt pack adds up to 8 times its weight to the window | Not by itself. The window is full after 2 or 3 rounds instead of 6 | | |
| `publish`, `verify` and `download` accept 64 MiB of garbage from the start | The client's CPU seconds for 40 runs like `SmallRuns`, loaded, three alternating runs | 5.9, 5.0, 6.0 | 4.8, 4.3, 4.5 |
| The tracker shares the scan's index, and a member of a pack lacks the fields of an upload | The peak of `publish --until` for a million empty files with `GOGC=15`, GB, one run | 1.74 | 1.41 |
| | The same for 2.5 million, with the default settings | 3.1 | 2.6 |

Those 40 small runs now take 1.72, 1.45 and 1.59 s, and v0.4.0 beside them 1.92, 1.69 and 1.87. A process of 10 MB had spent 15% of its time in the collections of a growing heap, in which everything was live.

### Why they are safe

1. **The read of a settled file.** [A settled state](packs.md#what-each-change-gained) means that every later write sets another change time, and Linux sets that before it changes a byte. The `fstat` follows the read, on the same
   descriptor. So an equal inode number, size and pair of times show that the bytes are those of the state. The general path accepted the same evidence. Any other result, and any error, repeats the read by that path.
2. **No wait for a settled state.** The wait lets the clock pass the file's timestamp. A state is settled only if the local clock had passed it by more than the resolution and a tick.

`stat-after-read` is the mutant. None of the changes adds a request, so they cost the same at 1,000 servers.

A batched read was suspected to lack a timeout. It has that of every fragment read, and a test now hangs one disk and then all.

**Review.** A model that had not written the code read both, and found no write that the general path would detect and these miss. It did not check the order of the change time and the write against the kernel's source.

### Together

The client and the servers shared 8 vCPUs of a loaded machine. A cell has the seconds of three alternating runs, and the median CPU seconds of all processes. "After" includes [detached payloads](detached-payloads.md).

| Step | v0.4.0 | Before | After |
|---|---|---|---|
| `publish` of `Tiles` | 4.55, 4.74, 4.80; 26.5 | 2.04, 2.21, 2.36; 11.9 | 1.90, 1.77, 2.49; 10.5 |
| `verify` of `Tiles` | 1.31, 1.32, 1.23; 6.9 | 0.77, 0.66, 0.87; 3.9 | 0.61, 0.65, 0.75; 3.6 |
| `publish` of `Uniform8KiB` | 12.4, 13.8, 12.9; 77.4 | 3.57, 3.48, 3.73; 19.6 | 3.17, 2.85, 3.21; 17.3 |
| `verify` of `Uniform8KiB` | 3.11, 3.42, 3.44; 18.0 | 1.11, 1.15, 1.04; 5.7 | 0.89, 0.90, 0.97; 4.9 |

There, `publish` of `Tiles` was 2.5 times as fast, that of `Uniform8KiB` 4.1 times, and `verify` of `Tiles` 2.0 times. **That overstated the gains.** On an idle machine,
with separate cores for the client, [all three miss their targets](../docs/runs.md#speed). These are its medians in seconds, from two series on separate VMs, each with v0.4.0's in parentheses:

| Step | Before | After |
|---|---|---|
| `publish` of `Tiles` | 1.46 (3.14) | 1.47 (2.76) |
| `publish` of `Chunks` | 1.50 (2.87) | 1.51 (3.04) |
| `publish` of `Uniform8KiB` | 2.47 (7.37) | 2.20 (7.67) |
| `verify` of `Tiles` | 0.49 (0.84) | 0.49 (0.86) |
| `verify` of `Large` | 0.46 (0.37) | 0.35 (0.35) |

Of these, only `publish` of `Uniform8KiB` and `verify` of `Large` gained beyond the ranges of the runs.

## What gained nothing

`publish` of `Tiles` in seconds, on an idle machine, with each setting by itself. The host was noisy in the third round, and during the first measurement of each round, which had no setting.

| Setting | Round 1 | Round 2 | Round 3 | The client's peak, MiB |
|---|---|---|---|---|
| At most 512 KiB in a write call | 1.50 | 1.24 | 1.28 | 400 |
| Direct I/O for every large fragment | 1.45 | 1.20 | 2.11 | 410 |
| A shared pool for buffers above 128 KiB | 1.51 | 1.22 | 2.06 | 270 |
| 128 MiB in flight | 1.25 | 1.30 | 2.05 | 610 |
| 32 MiB in flight | 1.50 | 1.27 | 2.40 | 310 |
| v0.4.0 | 4.97 | 2.69 | 2.77 | 690 |

The quiet second round shows no difference, so none was kept. Direct I/O made the following `verify` 20% slower. The shared pool saves memory, and made `verify` of `Uniform8KiB` 4 to 20% slower.

**Why [512 KiB](run-commit.md#without-two-confounders) had gained.** The development machine's balloon reports free blocks of 2 MiB to the hypervisor, which takes them back. A large write call asks for large folios, which split
such blocks, and every page of them then faults in the host. Smaller folios fit into the fragments that deleted small files have left. In one profile, 46% of the storage servers' time was the zeroing of large folios.
The idle machine keeps its memory. So the limit helps only on such a hypervisor, and only while fragments last; there a server with a backlog already switches to [direct I/O](large-transfers.md). That is the likely cause, and no experiment isolated it.

**One iterator for the removal records of a pack** (commit `6b06ccc7`) cut `BenchmarkCommitPackAfterRemoval` from 13.7, 13.2 and 12.8 µs for each member to 10.2, 10.4 and 7.9, on a loaded machine.
The shard then got a Bloom filter of removed keys, which also serves single puts. With that it took 7.6 to 9.9 µs without the iterator and 9.0 to 9.3 with it, so the iterator was removed.

**Rarer collections on the servers.** With `GOGC=300`, `publish` of `Uniform8KiB` took 2.81, 2.91 and 3.03 s instead of 2.95, 3.18 and 3.23, for 100 MB more on each metadata server. That would also multiply a large heap.
A fixed reserve of 128 MiB saved 7% of the servers' CPU and no time, in one pair of runs, and was not kept.

**`runbench` empties its files instead of deleting them,** since ext4's search for an inode that was not recently deleted had dominated its downloads, for every release.

## Not built

| Idea | Bound on its gain for `Uniform8KiB` | Why not |
|---|---|---|
| The second scan during the second lookup | 7% | A scan replaces the states, so an upload that the lookup asks for would need both again, and every error path would have to evaluate the scan |
| A first scan by `stat` alone, with the lease at the read | 10% | An unreadable file must be refused before any upload, and the fingerprint of a repeated `publish` needs the lease |
| One outcome row for a pack | A tenth of the metadata servers' time | A write ID must be resolved for each key by itself |
| A batch for `undelete` | | It still takes a lookup and an entry for each file |
