# With a damaged block in each replica, the salvages destroyed a whole shard

Suspected by the fixer of [the drain of a sole replica](drain-discards-sole-replica.md), a model, from the code. On real processes, with
one flipped bit in each of three replicas, none of 120 objects was left in any server's tables.

## Cause

A [salvage](two-bit-errors-stop-all-shards.md) deleted a damaged replica's tables at once. It knew that another voter existed, but not that
this voter could read its copy. The state comparison makes all replicas meet their damage at about the same time.

## Fix

The salvage reads all rows of a replica before it empties any of its tables. A table that overlaps a damaged replica is never emptied.
The old database becomes `retained-ID/`, and is deleted once the host has no damaged replica. In the same run, each server keeps 119 objects.

Refusing the last salvage was rejected. The first two would already have destroyed the intact copies of the third's damaged block.

## Safety argument

1. A table is emptied only if its largest key is copied. So none that overlaps a replica is emptied before that replica's scan.
2. The damage record is durable before any further table is emptied. A resumed salvage reads the records of all earlier replicas first.
3. The rename stays in one directory, and each salvage takes a new name. No replica reads a retained database, so Raft is unaffected.
4. A damage record ends with the ingestion of a snapshot, which a peer has read completely, or with the removal of the replica. The deletion checks the
   record, and that no manifest write has failed.

## Cost

A salvage reads the database twice, which was not measured. The snapshot needs space beside the retained tables. On a disk that lacks it, the
replica stays damaged until it is moved, or the operator deletes them.

## Still open

- The shard is unavailable, although every row may be intact somewhere. No command reads retained tables. A merge must skip a block without
  exposing the older versions that it shadows, at a common applied index. It was not attempted. `known/every_replica_damaged` shows this.
- A quarantine takes the retained tables along, and they are then [deleted with it](quarantine-fills-metadata-disk.md).

## Tests

`TestBitErrorsInEveryReplicaOfShardDestroyNoRow` lost 28 of 99 objects before the fix. `TestTablesOfDamagedReplicaAreRetainedUntilItIsRestored`.
The tests in `multiraft/salvage_fault_test.go` require the retained rows after each failed operation and power loss.
