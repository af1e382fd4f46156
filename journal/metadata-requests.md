# The metadata server's request paths

All figures are from one 32-core VM at a load average of 25 to 135, so rates are lower bounds and
CPU times are inflated by cache misses. They come from `test/metadataload`: 3 server processes, 256 shards, a synced
log, 100-byte inline objects, uniformly random keys, closed loop. Each is a single run unless stated.

| Keys (load average) | Lookups/s alone | Commits/s alone | Together | 1,000-key page, p50 / p99 | 1,000 prefixes | Commit start to wake-up, 3,000 waiters |
|---|---|---|---|---|---|---|
| 500,000 (27 to 34) | 155,000 | 64,000 | 65,000 + 38,000 | 8 / 20 ms | 36 / 46 ms | 1.3 / 3.0 ms |
| 10 million (32 to 135) | 77,000 | 21,000 | 56,000 + 21,000 | 24 / 64 ms | 61 / 119 ms | 5.1 / 15 ms |

The goal of 300,000 lookups with 80,000 commits a second is missed in both, and so is the 50 ms page at 10 million keys.
With 500,000 keys, Pebble's `Get` was 33% of a server's CPU under lookups and 25% under commits, and memtable inserts
another 15% under commits. Under `peak`, the memtable's skiplist search alone was 25%. A cache of version rows in the
shard, shared by apply and lookups, came next; [metadata-speed.md](metadata-speed.md) has it and the later figures.

## Lookups

The read goroutine authorizes and asks Raft for a confirmation. The callback only queues the lookup, because a
Pebble read may wait for the disk. Workers read and reply.

| Hand-off, 20,000 keys, three alternating runs | Server CPU per lookup | Lookups/s |
|---|---|---|
| a channel, which wakes a worker per lookup | 34.1, 35.7, 33.5 µs | 262,000, 260,000, 138,000 |
| a queue that wakes another worker per 8 of backlog | 31.4, 30.8, 30.1 µs | 205,000, 229,000, 142,000 |

The queue was kept for its CPU cost. Its rate was lower in two of three runs, on a machine with a load average of 75
to 90, where a descheduled worker holds its backlog; that comparison needs an idle machine. Its other cost is that up
to 8 lookups can wait behind one cold read.

A confirmation does not pin the replica. A worker that is delayed past a change of leader and the removal of the
replica would read "not found". So every read checks afterwards that the server has led the shard throughout.

## Waits

A lookup that has to wait is parked under its key, with no goroutine. A per-shard change counter, read before the
database, closes the gap between the read and the parking. A commit wakes it without a second confirmation: the
first one ordered it after all earlier writes, and the applied state only advances. A timeout confirms again. A change
of leader fails all waiters, which also covers snapshots, since a leader installs none.

## Commits that violate the present map

The leader checks the inline limit and the placement rule, but both depend on the map. A retry can therefore fail a
check that its first try passed, while that try is still in the log. Reading the recorded outcome is not enough, since
the entry may be uncommitted. So the leader first proposes a fence (an abort of the attempt, or a resolve of the write
ID) and then the command, which either meets its recorded outcome or is refused for good.

Bug: the first version returned the fence's "aborted" outcome as a success reply instead of the reason for the refusal.
