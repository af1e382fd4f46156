# Batches, and publishing small files in packs

## Problem

Each published file paid for its own stripe, log entry and lookup, and each directory for a log entry that looked for a nested publisher.
On v0.4.0 with 4+2, [`runbench`](../docs/internals/benchmarking.md#whole-runs) stored `Tiles` in 2.41 times its size. [The object format](object-format.md) has the layout; this entry has the write path.

## A batch is its members' commands

The shard applies a member by making the entry's command that member's own `Commit`, `Delete`, `RenewVersion`, `FenceManifest` or `ResolveWrite`
(`SelectMember` in `protocol/batch.go`). The leader checks grants, and voids conditions after a recovery, in the same way. So no rule exists twice.

| Option | Why not |
|---|---|
| A list of whole commands | A message that contains itself has no bound on the decoder's recursion, and repeats the write ID and the leader's fields |
| A copy of the command for each member | A later field of `Command` could be forgotten in the copy |
| A version for each member, from a counter | A version is a log index in cursors, backups, recoveries and the horizon of a deleted bucket |
| A watch position within an entry, as the design had it | A client of v0.4.0 drops an unknown field of its position. It would repeat the entry's first page for ever, or skip the rest. A page now ends only between entries, and exceeds its size by 1,024 events at most |
| A key digest only in the rows of batched versions | It needs a flag that each new operation must set. The digest costs one SHA-256 for each replaced version |

### Why it is safe

1. **Keys are distinct,** so no member reads a row that another has written, apart from the bucket's counters. Each result is the one that its command would have had alone at that index.
2. **A version still grows for each key.** Only `g` and `x` were keyed by a version without its key, and now append the key's digest. `r`, `q`, the timers and the index by disk are keyed by
   the entry's index, and no member writes one, except through the entry's own counter or flush. An earlier row has no digest, and no other key has its version, so both forms are read.
3. **Each member has an outcome row,** keyed by the write ID and its key. A duplicate replays each, and `resolve` decides one key without its neighbours.
4. **A pack is accepted once.** Its fence runs before the first undecided member, and its result applies to all of them. The entry that accepts the pack gives each span to a version
   or releases it, and no reader has seen a released one. Any later entry finds the attempt accepted, so it commits no member and releases nothing.
   If no span commits, the attempt is aborted, unless a refusal such as `STALE_MAP` lets the same command succeed later.
5. **A watch passes no event.** The change log may evict a part of an entry, but then its range begins after that entry, and a watcher before it scans.

`test/faults/mutants/batch_test.go` has mutants of these rules. The `watch` of v0.4.0 reported each of 14,401 keys of a packed run once, while it was published and from a cursor that it had saved before.

## Publish

The [protocol with removals](../docs/internals/formats/manifest.md#commit-and-removal) is unchanged: after the intent, each file is written or renewed, now in batches.
Whatever is unusual about a file, such as a taken key, a multipart copy, a tombstone or a recovery, takes the path of a single file.

- **Each pack begins with a lookup of its keys.** That replaces the guess whether the prefix is new, which would have wasted up to 64 MiB at each resume.
- **Packs start small.** With full packs, 500 files of 64 KiB timed out on a link of 1 MB/s, where v0.4.0 succeeded. `PackWindow` starts at 1 MiB in flight, and doubles with each prompt round.
- **A file that is alone in its shard keeps its own stripe,** so a run of 60 files is stored as before.
- **Files between 257 bytes and `inline_limit` are packed only if their shard gets a fragment's worth of bytes.** Otherwise two files of 1 KB would take a page on each of three disks.

## What each change gained

The machine had 32 cores and a load average of 30 to 130, so only CPU times, and ratios within one series, mean much.

| Change | Measured by | Before | After |
|---|---|---|---|
| Packs, with batched lookups and fences | `publish` of 50,000 files of 8 KiB to tmpfs, CPU of all processes, one run | 32.4 s | 13.2 s |
| One seek shows that no key of a pack exists | `BenchmarkCommitPack`, for each member and replica, median of five | 11.2 µs | 6.4 µs |
| One write of the bucket's row for each entry | The same | 6.4 µs | 5.7 µs |
| A stat confirms a settled file | That `publish`, the client's CPU, one run | 5.9 s | 4.9 s |
| No stat before a file is opened | The same | 4.9 s | 4.7 s, within the noise |
| A hash table of the scanned paths | The client's user time, median of three | 2.33 s | 2.24 s |
| Concurrent reads of directories | `--dry-run` of 1,867 directories, with 0.5 ms added to each `getdents` | 4.5 s | 0.75 s; no change without the delay |
| At most 2,048 members in flight at a server | Another client's slowest put during the renewal of 300,000 files, two runs | 0.47 and 1.19 s | 0.21 and 0.25 s; its p95 rose from 8 to 24 ms |
| Direct I/O for fragments that end within a page | `publish` of four files of 270 MiB to disk | 3.2 to 5.7 s | 1.8 to 2.3 s; v0.4.0 took 2.1 to 2.5 beside it |

Dropped: one listing that shows the prefix to be empty, in place of each pack's lookups. It gained nothing beyond the noise.

**Why a stat suffices.** A state is settled on ext4, XFS and Btrfs if the file is not taken for mapped, and its change time is older than a tick of the clock. Every later write, and the first
store through every later mapping, sets another change time. So an equal inode number, size and pair of times imply that the open, the `fstatfs` and the lease would have shown no write.
Any difference, and every other file system, takes the full check.

**A wrong guess.** Single runs in which the servers took three times their usual CPU were taken for noise from the shared machine. On `Large` they repeated, and 85% of the storage servers' time was
the zeroing of new page cache. A server avoids a slow page cache by [direct I/O](large-transfers.md), which needs whole pages. A full fragment of layout 1 has 4 MiB, but an encrypted one does not, so that path had ended silently.

## Against the targets

`runbench` with TLS, 256 shards and 4+2 on disk; 8 cores for the servers and 4 for the client, none of them idle. Median (range) of three alternating runs of `publish`.

| Shape | Seconds: v0.4.0 | Packs | CPU seconds: v0.4.0 | Packs | Raw space: v0.4.0; packs |
|---|---|---|---|---|---|
| `Tiles` | 6.6 (5.6–10.1) | 2.7 (1.8–2.8) | 32.9 (29.0–37.4) | 12.8 (11.6–13.8) | 2.42; 1.56 |
| `Chunks` | 4.1 (4.0–5.2) | 1.7 (1.7–2.8) | 27.9 (26.5–32.3) | 10.8 (10.4–13.0) | 2.62; 1.56 |
| `Uniform8KiB` | 22.3 (12.7–26.4) | 4.9 (4.8–5.4) | 83.1 (73.4–85.1) | 21.3 (20.9–21.5) | 3.22; 1.57 |
| `SmallRuns` | 5.6 (4.5–5.6) | 6.2 (5.8–6.5) | 27.1 (27.0–28.3) | 30.1 (29.9–31.8) | 1.70; 1.66 |

The targets were 2.5 times the speed at 2.5 times less CPU on `Tiles` and `Chunks`, and 5 times the speed on `Uniform8KiB`. The first two are at about that, within
a wide noise: a series before the fix of direct I/O had 2.0 to 2.2 times for both figures. The third is missed, with 4.5 times. All need a repetition on an idle machine.
`SmallRuns` and `Uniform8KiB` were measured before that fix too. Most files of `SmallRuns` are alone in their shard, so they gain nothing. Why it is 10% slower was not profiled.

What remains for 8 KiB is spread out: about half of the client's time is in the kernel, for two opens and a stat of each file; a member costs each replica two rows and 24 allocations;
and ciphertext is encrypted again by TLS. The same bytes as one object took 9.2 s of CPU at best in this period, so the bytes are most of what `Tiles` still costs.

## At 1,000 servers, with one down

A run of n small files takes about max(256, n / 1,024) entries, and twice as many lookup requests, instead of n and n. An entry of 1,024 members occupies its shard's apply loop
for some milliseconds, during which the other commits of that loop wait. A storage server that is down is replaced as for any stripe.
If a metadata server is down, the packs of its shards wait for their elections while they hold a part of the client's window.

## Review

A model that wrote none of this code read the batched entries, their admission and the [batched lookups](batched-reads.md). It also read the uses of a version in garbage, retention, watches, cursors, the audit log
and the mount. It found no defect.

Replicas compare a checksum of their writes, so a rolling upgrade needs the same bytes in the same order. The shard's model generated 400 logs at revision 3 under v0.4.0, and 400 under this code.
Each was then applied by the other. All 178,215 entries gave identical write batches and error codes. That was a single experiment, and is no part of CI.
