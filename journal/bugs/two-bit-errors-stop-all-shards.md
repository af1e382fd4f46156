# Two bit errors in different shards stopped nearly every shard

The tester of metadata, a model, flipped one bit in a table on each of two servers, in different shards. 11 or 12 of 12 shards lost
their majority, although each had two intact replicas.

## Cause

Any checksum error quarantined the whole store, with all its logs and votes. The rebuild then read every row of the other leaders,
met the second error, and that server did the same.

## Fix

A damaged table now costs only the replicas whose rows cannot be read ([design](../../docs/internals/formats/raft.md#damaged-tables)). The others
are copied to a new database. Excising the damaged ranges in place was rejected: an excision reads the neighbouring blocks, and a
block that no scan visits would still fail a later compaction.

## Safety argument

1. The log, with every term, vote and sync count, is untouched, so the rollback check applies as at any start.
2. A copied replica has exactly its flushed rows, each read under its checksum. It replays its log as after a crash.
3. `damaged/` is renamed only after the copy is durable. Until then each start discards the copy and repeats it.
4. A damaged replica runs no Raft node, so it is a replica that is down. It only confirms reads, from its intact term.
5. It restarts from applied state, which is committed whoever sends it. It must not forget an acknowledged entry. Those are in its
   log, or precede the log and were applied. If the log has entries, a snapshot at or after the preceding index covers the rest. If it
   is empty, its position was only in the lost rows, so only a snapshot that follows a confirmed read counts: that holds every entry
   which any replica had applied before this incarnation asked. A snapshot of another origin passes as such with probability 2^-32.
6. While it is damaged, only committed entries leave its log, and the least accepted index rises with them.

## Cost

The server is down while it copies its database, and needs space for both; neither was measured at scale. If the space is missing,
it fails to start until an operator frees some or empties it. One new message and one new row, from revision 3 on. Below that
revision, with one replica, and for damage to the log or the manifest, the whole store is still quarantined. The request that meets
the error can still fail.

The copy has since become [incremental](quarantine-fills-metadata-disk.md), which replaces step 3 and the need for space.

## Tests

`TestBitErrorsOnTwoServersCostNoStore`, and those in `multiraft/salvage_test.go`.

## Gaps that a second reader found

A model read the argument against the code: Raft's safety holds, but `recover` and the retention of the log had been
[overlooked](recover-ignores-damaged-replicas.md).
