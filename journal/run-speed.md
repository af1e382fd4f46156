# Following the bottleneck of a run

## Where it stands

One machine, with 4 vCPUs for the client and 8 for the servers, and one disk. [The full cluster](time-of-a-run.md) has its own table. Times are the medians of the [manual's series](earlier-figures.md#whole-runs-with-v050-and-v040).

| Command | Seconds | For the target | Limit | Times the limit | The client's cores busy | The servers' cores busy |
|---|---|---|---|---|---|---|
| `publish` of `Tiles` | 1.23 | 1.13 | 0.51, disk | 2.4 | 67% | 51% |
| `publish` of `Chunks` | 1.21 | 1.15 | 0.5, disk | 2.4 | 72% | 50% |
| `publish` of `Uniform8KiB` | 1.87 | 1.59 | 0.42, disk | 4.5 | 72% | 56% |
| `publish` of `Large` | 0.89 | 1.01 | 0.55, disk | 1.6 | 67% | 42% |
| `verify` of `Tiles` | 0.44 | 0.37 | 0.14, cipher | 3.1 | 85% | 43% |
| `verify` of `Chunks` | 0.39 | 0.34 | 0.14, cipher | 2.8 | 83% | 48% |

**The limits.** The disk's is the stored bytes at 3.0 GB/s, the best rate that fio has had on such a VM. On the VM of this series one fio stream had only 1.5 to 1.8 GB/s, and `publish` wrote up to 2.6.
The cipher's is [Go's AES-GCM](detached-payloads.md#roofline) twice for each byte, 0.55 s for 1 GB, on four cores. Neither counts a system call.

### Phases

Milliseconds from the start of the process to the end of each phase, from timestamps in a patched client. Each row is the median run of three, on another idle VM. That client also had the first two changes that [gained nothing](#tried-with-the-timeline).

| Command | First scan | Claim, fences and plan | Half of the packs; 90%; all | Second lookup | Second scan and manifest | One pack: median; slowest 1% |
|---|---|---|---|---|---|---|
| `publish` of `Tiles` | 103 | 156 | 654; 962; 986 | 1,014 | 1,079 | 47; 115 |
| `publish` of `Uniform8KiB` | 294 | 377 | 932; 1,357; 1,408 | 1,497 | 1,649 | 67; 216 |

| Command | Connections and first lookup | Manifest | Half of the reads; 90%; all | One read: median; slowest 1% |
|---|---|---|---|---|
| `verify` of `Tiles` | 14 | 58 | 226; 352; 379 | 11; 38 |
| `verify` of `Uniform8KiB` | 25 | 105 | 310; 457; 489 | 16; 47 |

There is no long tail: the last tenth of the transfers takes 24 to 51 ms, less than its share. `runbench --timeline 100ms` shows who waits. This is the fastest `publish` of `Uniform8KiB` in the manual's series:

```
client cores, of 4   3.0 3.9 3.9 2.1 3.4 3.4 3.9 2.4 2.0 4.0 3.5 3.7 2.7 1.0 2.1 3.1 3.9
storage cores        0.1 0.0 0.0 0.6 2.5 2.2 2.0 1.6 1.0 1.9 2.4 2.4 1.7 0.7 1.1 0.0 0.4
metadata cores       0.3 0.3 0.4 0.8 1.4 3.3 3.4 5.0 6.4 2.7 2.9 2.3 4.6 6.9 2.6 4.5 1.0
GB/s written         0.0 0.0 0.0 0.0 0.9 1.7 1.7 1.3 0.6 1.4 1.5 1.4 1.5 0.3 1.0 0.1 0.3
```

### What stands in the way

| Miss | Cause | Measurement |
|---|---|---|
| `publish` of `Tiles` and `Chunks` | The transfer is bound by the disk or by the client, whichever VM has less. The disk is idle during the scans, which must precede the first upload and follow the last | With this disk, the client has mostly 2.2 to 3.5 busy cores while 1.3 to 2.4 GB/s are written. With a faster one it had over 3.6 in half of the intervals. The other phases take 23% of the time |
| `publish` of `Uniform8KiB` | The client's 5.4 s of CPU need 1.35 s of the 1.59 allowed. It also waits whenever the metadata servers take the storage servers' cores | In a loaded profile, 10 system calls for each file are 36% of the client's time. In the timeline, the client drops to 1 or 2 cores where the servers have over 7 of their 8 |
| `verify` | The client computes: 1.3 to 1.5 s of CPU need all of the time allowed, and the start and the manifest take 58 ms on one core | After the manifest its cores are over 90% busy. AES-GCM is 40% of its samples, and [Go's has no VAES](detached-payloads.md#what-remains) |

These are the passes over each byte at 4+2. Only the second XXH3 of a resumable file, for its part, repeats a check, and resuming needs it.

| | Client | Storage servers |
|---|---|---|
| `publish` | Read, XXH3, CRC-64, span cipher, copy, parity; 1.5 × (block XXH3, transport cipher, send) | 1.5 × (receive, transport cipher, block XXH3, write) |
| `verify` | Receive, transport cipher, copy of a span's last chunk, span cipher, XXH3 | Read, transport cipher, send |

**Large files had not become slower.** The earlier 14% came from three runs with overlapping ranges. Before any change below, six alternating runs took 0.77 to 0.88 s, and v0.4.0 0.81 to 0.89.
Both are bound by the disk, at 2.3 to 3.0 GB/s. The client's CPU time was 8% higher, for the span cipher.

### Tried with the timeline

Medians in milliseconds, with the client's CPU seconds, on an idle VM. Each build had the changes above it, and they alternated: three runs each, or for `Large` three pairs. Two builds with the same `verify` differed by 50 ms, so only larger gains count.

| Change | Measured by | Before | After | Kept |
|---|---|---|---|---|
| A stripe is encrypted to a lower address, without moving each chunk first | `publish` of `Large` | 853; 2.34 | 864; 2.38 | No. The move had only absorbed the cache misses |
| The lookup window grows 16 times on a fast link | `verify` of `Tiles` | 374; 1.31 | 393; 1.27 | No |
| Huge pages for the buffers of `publish` | `publish` of `Large` | 864; 2.38 | 801; 2.24 | Yes |
| Huge pages for the next 256 MiB of the heap | `verify` of `Tiles` | 417; 1.42 | 357; 1.19 | Yes |
| | `publish` of `Tiles` | 1,136; 3.35 | 1,146; 3.09 | |
| Fewer serial passes before the first upload, and the manifest staged during the second scan | `publish` of `Uniform8KiB`. By itself, on `Tiles`, each was within the noise | 1,886; 5.38 | 1,667; 4.98 | Yes |
| Instead of the last build: 128 MiB in flight | The same | 1,667 | 1,779, and 280 MiB more | No |
| Instead: a heap reserve of 128 MiB on metadata servers | The same | 1,667 | 1,654, and 5% less server CPU | No |
| Instead: one pool for buffers above 512 KiB | `publish` of `Tiles` | 1,119 | 1,084, and 150 MiB less | No. It was not measured on servers under load |

The second row was measured after the kept changes. **The huge heap** first applied to every run, and added 8 ms to the `verify` of 60 files (71 and 79 ms of CPU, medians of 100 on a loaded machine). So it now waits for the number of files.
A `verify` of 29,000 files has 31,000 page faults without it, 3,400 with it from the start, and 6,300 now.

**Why staging the manifest early is safe.** The order of the checks is unchanged: the lookups, the scan, and then the commit, which waits for the scan in `BeforeCommit`. Staged bytes are invisible, and after a failed scan
the cluster reclaims them. A put that fails earlier also waits for the scan, so another publisher's equal manifest is accepted only after it. `commit-follows-second-scan` is the mutant. No change adds a request, at any size of the cluster.

### The mount

`strace` showed that a region query waited in its first three reads, and hardly later. With [a predicted read-ahead](extent-reader.md#design), 100 queries in one command took 0.59, 0.55 and 0.52 s, and without it 0.61, 0.57 and 0.63.
The ranges overlap, and the target needs 0.48. A query still waits for one fetch, and a new process for two opens; local files take 0.33 s.

A sequential read remains [bound by the reader's thread](mount.md#a-large-sequential-read). In a loaded profile of `dd`, zeroing new pages was 20% of its time, copying them 19%, and wake-ups and locks 24%. The target allows 0.63 s, and the best run took 1.37.

## The first round

With [packs](packs.md) and [batched reads](batched-reads.md), an idle machine still missed the targets against v0.4.0. `publish` was 2.15, 1.9 and 3.0 times as fast on `Tiles`, `Chunks` and
`Uniform8KiB`, against 2.5, 2.5 and 5. `verify` was 1.7 and 1.6 times as fast, against 2.5. `SmallRuns` was published 10% slower.

### Where the time went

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

### Changes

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
with separate cores for the client, [all three missed their targets](earlier-figures.md#whole-runs-with-v050-and-v040). These are its medians in seconds, from two series on separate VMs, each with v0.4.0's in parentheses:

| Step | Before | After |
|---|---|---|
| `publish` of `Tiles` | 1.46 (3.14) | 1.47 (2.76) |
| `publish` of `Chunks` | 1.50 (2.87) | 1.51 (3.04) |
| `publish` of `Uniform8KiB` | 2.47 (7.37) | 2.20 (7.67) |
| `verify` of `Tiles` | 0.49 (0.84) | 0.49 (0.86) |
| `verify` of `Large` | 0.46 (0.37) | 0.35 (0.35) |

Of these, only `publish` of `Uniform8KiB` and `verify` of `Large` gained beyond the ranges of the runs.

### What gained nothing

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
