# Batches, and publishing small files in packs

## Problem

Each published file paid for its own stripe, log entry and lookup, and each directory for a log entry that looked for a nested publisher.
On v0.4.0 with 4+2, [`runbench`](../docs/benchmarking.md#whole-runs) stored `Tiles` in 2.41 times its size. [The object format](object-format.md) has the layout; this entry has the write path.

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

`test/faults/mutants/batch_test.go` has a mutant for each of these rules.

## Publish

The [protocol with removals](../docs/formats/manifest.md#commit-and-removal) is unchanged: after the intent, each file is written or renewed, now in batches.
Whatever is unusual about a file, such as a taken key, a multipart copy, a tombstone or a recovery, takes the path of a single file.

- **Each pack begins with a lookup of its keys.** That replaces the guess whether the prefix is new, which would have wasted up to 64 MiB at each resume.
- **Packs start small.** With full packs, 500 files of 64 KiB timed out on a link of 1 MB/s, where v0.4.0 succeeded. `PackWindow` starts at 1 MiB in flight, and doubles with each prompt round.
- **A file that is alone in its shard keeps its own stripe,** so a run of 60 files is stored as before.
- **Files between 257 bytes and `inline_limit` are packed only if their shard gets a fragment's worth of bytes.** Otherwise two files of 1 KB would take a page on each of three disks.

## At 1,000 servers, with one down

A run of n small files takes about max(256, n / 1,024) entries, and twice as many lookup requests, instead of n and n. An entry of 1,024 members occupies its shard's apply loop
for some milliseconds, during which the other commits of that loop wait. A storage server that is down is replaced as for any stripe.
If a metadata server is down, the packs of its shards wait for their elections while they hold a part of the client's window.

## Review

A model that wrote none of this code read the batched entries, their admission and the [batched lookups](batched-reads.md). It also read the uses of a version in garbage, retention, watches, cursors, the audit log
and the mount. It found no defect.

Replicas compare a checksum of their writes, so a rolling upgrade needs the same bytes in the same order. The shard's model generated 400 logs at revision 3 under v0.4.0, and 400 under this code.
Each was then applied by the other. All 178,215 entries gave identical write batches and error codes. That was a single experiment, and is no part of CI.
