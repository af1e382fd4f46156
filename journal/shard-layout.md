# Rows of the shard state machine

## Problem

Every commit is applied on three replicas, and the whole system has 165 to 300 µs of CPU per operation. The cost is
Pebble operations: in a profile of the first version, 48% of a commit's apply time was in three point reads and 22% in
memtable inserts, nearly all of it cache misses in the skip list.

## Layout

| Event | Reads | Writes |
|---|---|---|
| Small put | version (and outcome, for a UUIDv8) | version, attempt, outcome; garbage if it overwrites; counters if they change; expiry for a UUIDv8 |
| Small get | version | |
| Verdict "keep" | attempt | |
| Reclaiming a small version | one step of a scan | attempt delete, dead attempt; one row per disk per tick |

- **The attempt row holds the authoritative stripe**, and the version row a copy. Repair then scans one table for
  versions, uploads and garbage, and a stripe never moves between keys, so a scan cannot miss it. The price is about
  70 bytes per small object.
- **Garbage has no index by version.** `ExtendRead` needs one, but it would cost every overwrite a write and a delete.
  Garbage is keyed by shard time in 256 slots per lease, and `ExtendRead` probes them from the newest. A reader renews
  after a third of a lease, so it needs about 85 reads. Fewer slots would release garbage in larger bursts.
- **Garbage collection trusts the garbage row's copy of the stripe**, which saves reading a row that is minutes old. Repair
  of a superseded stripe makes that copy stale, so it marks all present garbage as stale with one timestamp.
- **Queues have cursors, and are trimmed once a minute.** A range tombstone per tick and shard would be hundreds a
  second, and Pebble refragments a memtable's range tombstones after each. Up to 256 rows are deleted one by one.
- **Timers are lazy.** A renewal writes the upload row only; the timer restarts from it when it is due.
- **Aborts queue no deletes.** A storage server keeps asking about a fragment that it has never seen confirmed.

## Measurements

`go test ./internal/shard -run '^$' -bench . -benchtime 200000x` on a shared 32-core AMD EPYC machine: one shard,
in-memory file system, 64 MiB memtable, batches of 32, Zipf keys (s = 1.1, 100,000 keys), 4+2 stripes.

| Operation | Time |
|---|---|
| Lookup | 3.9 µs (one run) |
| Verdict | 4.5 µs (one run) |
| Reclamation, per commit | 4.9 µs (one run) |
| One-byte lookup among 70,000 stripes | 26 µs (one run) |
| Commit of 10,000 parts | 73 ms (one run), during which the shard applies nothing else |
| Commit, first version | 23.7, 24.7, 24.2 µs |
| Commit, with the set of recent IDs | 15.0, 16.3, 18.2 µs |

The last two rows alternated. The outcome and attempt reads of a new write always miss. Bloom filters do not help,
because the time goes into the memtable, which has none. An in-memory set of the IDs of the last four seconds proves
their absence instead. It cannot serve a UUIDv8, whose retry may carry another issue time.

A cache of version rows and other memtable sizes came later: see [metadata-speed.md](metadata-speed.md).

## Do the tests notice a missing rule?

Twelve rules were removed one at a time, and a test failed for each. The property test at its default 100 cases found
seven of them. It missed the abort fence, the attempt horizon and the comparison of locations, which need a particular
order of a delayed command; the named counterexample tests found those. Two leaks of repaired copies were found by the
property test alone, and now have a test of their own.
