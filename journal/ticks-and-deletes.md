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
