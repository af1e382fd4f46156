# Metadata disks filled to their last byte, and stayed full

Found by the tester of metadata, a model, in three scenarios with one consequence: without a free byte, a server can neither compact,
log a delete nor remove a replica.

| Scenario | Symptom | Cause | Fix |
|---|---|---|---|
| `replica_moves_fill_metadata_disks` | One lost or drained server of four stopped the cluster. | Snapshots were written into the reserve, and waited at `ENOSPC` with their partial tables. | The receiver checks each chunk, and discards a snapshot that does not fit. |
| `full_metadata_server_never_recovers` | The smallest disk stayed full after all objects were deleted. | A full follower kept logging. | A replica that its group can do without stops logging, and later takes a snapshot. |
| `deletes_exhaust_metadata_reserve` | `rm --recursive` on full disks stopped the cluster. | Garbage rows were written faster than compactions returned space. | Deletes get `OVERLOADED` while a voter needs a compaction, which starts at once. |

## Safety

A dropped append and a refused snapshot are lost messages to Raft: neither is acknowledged. A replica pauses only if live voters with
a strictly lower space level form a quorum, and [the leader finds them healthy](full-replica-blocks-rebuild.md), so a quorum always logs.
A delayed delete is refused before the log.

## Cost

A paused or refused replica leaves its group with less redundancy until there is space. Deletes on full disks run at the speed of
compactions. A refused replica stays assigned to its server, and `drain` does not check metadata space: it waits.

## Tests

`TestSnapshotsLeaveTheReserveFree` and `TestSmallestMetadataDiskRecoversAfterDeletes`.

## A burst of deletes (open for a small `cache_size`)

A simulation with a `cache_size` of 512 KiB once left a server full 3 minutes after all deletes, in 3 of 19 runs. It was repeated with objects of 4,000 bytes and
64 or more concurrent deletes. On disks of 4 to 24 MiB, every server had space within 2 minutes. On disks of 40 MiB, whose store is much larger than its reserve,
6 of 6 runs did not finish: flushes waited for space, and Pebble stalled all writes.

**Cause.** Deletes are delayed only while the free space is in a window of 32 memtables, above what the largest compaction needs. Below it no compaction starts, and
deletes are accepted, since another program may have taken the space. The space was measured every 100 ms and as the log grew, but a delete writes a garbage row
of the object's size for a log entry of about 100 bytes. So a burst crossed the window between two measurements.

| Simulation | Runs that filled a disk |
|---|---|
| 512 KiB, 40 MiB, one delete per millisecond | 0 of 4 |
| 256 KiB, 20 MiB, 64 concurrent deletes | 3 of 3 |
| The same, with a measurement after each flush (kept) | 2 of 24 |
| The same, with all deletes at once | 9 of 9 |

**What remains.** The deletes that are already accepted when the delay starts, including the 500 ms by which a follower may lag, can exceed the window.
It is 4 times `cache_size`, and at most 1 GiB, which is about 260,000 such objects. Delaying deletes below the window too would stop the filling but start no compaction, and
would block the remedy when another program has taken the space. A complete fix admits a delete only against a budget of bytes that every voter has granted. It was not built.

A budget of the leader alone was tried: while a shard is full, it admitted deletes for 8 memtables a second, each counted at `inline_limit`. A disk still filled in 3 of 3 runs
with single deletes, and in 3 of 3 with `rm --recursive`. Each burst ended within a second, so the budget had hardly applied: evidently the shard no longer counted as full when it began.
The budget must therefore hold at every space level. And one batch of 1,024 deletes can write 16 MiB, so clients must also split a batch that exceeds it.

The default cache's reserve for every `cache_size` was built in 8373ac5f, and reverted. It has space for deleting all of a store of up to 2 GiB at once, and the burst filled no disk in 8 of 8 runs,
with single deletes and with batches, against 0 of 4 before. But on real processes with a `cache_size` of 4 MiB, disks of 640 MiB refused puts with about 425 MiB free, so an upgrade would stop
the puts of such a cluster. And a server with 200 MiB still counted as full 100 s after all objects were deleted. A smaller minimum for the reserve would only raise the size of the burst that fails. A reviewer (a model) found nothing of that commit left in the code or the tests.

`TestSpaceIsMeasuredAfterEachFlush` covers the fix, and `TestKnownIssueBurstOfDeletesFillsDisksWithSmallCache` the remainder.

## What failed

- Moving a refused replica to another server left groups under-replicated in 2 of 20 simulated runs.
- A salvage that excised each copied replica from the damaged database **lost rows** in 5 of 20 simulated runs, and ran out of space in 3.
  The read-only salvage lost none in 40. `quarantine_fills_metadata_disk` has [another fix](quarantine-fills-metadata-disk.md).
