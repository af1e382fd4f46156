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

`TestSnapshotsLeaveTheReserveFree` and `TestSmallestMetadataDiskRecoversAfterDeletes`. The delay of deletes has no test of its own:
a simulation with a `cache_size` of 512 KiB deleted all objects, but left one server full after 3 minutes in 3 of 19 runs. That is unexplained.

## What failed

- Moving a refused replica to another server left groups under-replicated in 2 of 20 simulated runs.
- A salvage that excised each copied replica from the damaged database **lost rows** in 5 of 20 simulated runs, and ran out of space in 3.
  The read-only salvage lost none in 40. `quarantine_fills_metadata_disk` has [another fix](quarantine-fills-metadata-disk.md).
