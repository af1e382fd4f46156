# Driving ticks and deletes

## What a tick may claim

A tick claims the monotonic time from when this server first saw its predecessor applied until its own proposal.
Claims therefore never overlap, whichever servers make them, and shard time cannot outrun real time.

A leader may serve a lookup, accept an overwrite and then propose a tick whose interval began before that lookup, for
example after a pause. Only the first tick after the overwrite can do so: the next is measured from an apply that
follows the overwrite. A tick is capped at 1 s, and the shard adds that cap to each lease. The interval is 0.8 s, or
an eighth of a shorter timer, so ordinary scheduling delays stay below the cap and lose no shard time.

With every tick claiming the full cap instead, both tests in `test/metadata/reclaim_test.go` fail.

## Phases

At 40,000 puts a second, ticking all shards at once would put a second's garbage in front of the commits. A timer per
shard would cost an idle cluster 320 log syncs a second with 256 shards. One timer steps through up to 32 phases of
at least 4 shards. This is reasoned, not measured against the alternatives.

## Deletes

Disks take turns in the same phases. Each disk has at most one goroutine, which merges its queues from all led shards
into requests of up to 8,192 fragments, so a dead or slow server holds up only its own disks. Progress is kept in
memory, and acknowledged in one entry per shard next to its tick. Losing it repeats deletes, which is safe.

Under `peak` with a 2 s lease, 12 shards and 8 disks, one server deleted 29,700 fragments in 5 s and spent 0.04 s of CPU in
the deleter (four profile samples), or roughly 1.3 µs a fragment. With thousands of disks a queue row holds about one
fragment, and each costs an iterator. Neither that case nor 200,000 deletes a second has been measured.

### One request per 20 s

With 32 metadata servers, a request at every tick gave each disk up to 40 a second, each with an fsync. A server now sends a
disk one request per period: 4 instead of 100 in 80 s at the default timers (`TestDeleteRequestsPerDisk`). With timers of 12 s
or less, as in most benchmarks, nothing changes.

The first version gave each disk a fixed tick. That delayed an idle cluster's deletes, and a returning disk's, for no gain. Now the
first deletes of a period leave at once. A busy disk's queue has several rows again, so it costs a scan per period. That CPU was not measured.

### Queue rows in memory

With 4 metadata servers, 256 shards and 30 disks under `peak`, scanning the queues took 9% of a metadata server's CPU at 23,750 ops/s, and
11 to 13% at twice that. Over half of it was in the appliers, in front of commits. Nearly all was the first seek of each iterator through
Pebble's levels, so the cost follows the pairs of shard and disk. A server had about 1,900 of those, as does each of 32 servers with 240 disks.
A cache of a queue's only row had been [removed](metadata-mechanisms.md#removed) after runs with 112 pairs, which was a mistake.

A queue now keeps all its rows in memory, within a quarter of `cache_size` for all shards. One that does not fit is scanned until it is empty.
The cache changes no write of an entry, so replicas may differ in what they cache. The deleter sees only published rows, and a queued fragment is dead for good.

| 240 disks, 23,750 ops/s; one profile of 8 s on each of two servers | Before | After |
|---|---|---|
| Dropping acknowledged rows, share of the CPU | 7.9%; 6.3% | under 0.5%; 1.1% |
| Reading the queues and sending the requests | 6.0%; 7.5% | 1.7%; 2.8% |
| Cores | 1.97; 1.77 | 1.81; 1.66 |

The clients' p99 of these two runs of 12 s was worse afterwards: 297 and 195 ms for put and get, against 98 and 57. The added time was in transit,
most of it to storage servers, and one metadata machine lost 0.8 cores to other tenants instead of 0.04. So the hosts are the likely cause, but the pair was not repeated.
