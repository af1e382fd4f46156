# A damaged metadata server could not rebuild its store on a disk over half full

Found by the tester of metadata, a model. After one flipped bit, a server whose disk was 55% full never rejoined.

## Cause

Both remedies for damage kept the old database beside a whole new one. The [salvage](two-bit-errors-stop-all-shards.md) failed
with `ENOSPC` at every start. After a quarantine, the new store had no space for its snapshots.

## Fix

- The salvage copies eight memtables of rows at a time into `copy/`, and then empties each source table that ends at or before the last
  copied key. It resumes after that key.
- A server that is full, or has refused a snapshot, deletes `quarantine/raft/` once that is redundant.

## Safety argument

The salvage:

1. A table is emptied only after an ingestion by the same process, with no failure of the manifest. So each of its keys is at or before the
   last key of a durable copy. It then affects no later key, since its bounds include its tombstones.
2. The progress is the copy's own last key, so it cannot be ahead of the rows. If the copy's manifest loses records, the salvage reads an
   emptied table. That is a corruption error, and the replica is recorded as damaged.
3. One manifest record replaces the copied rows of a damaged replica by its damage record.
4. No replica runs on `copy/`. It becomes `state/` only after `damaged/` has durably become `salvaged/`. Without either, it is corrupt.
5. Before that rename, a new manifest lists all tables in its first record. So no prefix of it has part of a replica.

The quarantine:

1. Each group has answered a linearizable read, so its leader has every entry that the group's generation has committed.
2. The control group is read last. It shows no recovery that is unconfirmed or later than the quarantined store's map, so that store knew
   no other generation. Its map has the cluster's genesis.
3. The directory and its record stay, so the server still forms no new cluster.

This assumes what Raft does: that no replica has been rolled back unnoticed. After such a rollback, the quarantined store may have commits
that the leader lacks.

## What failed

- Excising each copied replica from the source **lost rows** in 5 of 20 simulated runs. That code is lost, and its cause was not traced.
  Its source could no longer tell a moved row from an absent one.
- The first version of this fix lacked step 5. With a truncated manifest it opened with 64 of a replica's 79 rows.
- Pebble syncs the directory of a new manifest only after it has created the marker. A simulated crash kept the marker alone, and the
  database counted as corrupt. `GuardManifest` now syncs in between, for the index of a storage server too.

## Cost

The source is reopened for each step, and each emptied table takes two syncs. Neither was measured at scale. A disk whose reserve another
program has taken still fails the salvage, which keeps its progress. A quarantined store that predates a recovery, or has no readable
record, stays until the operator deletes it. The log says so.

## Tests

`TestSalvageNeedsLessSpaceThanOneReplica`, the others in `multiraft/salvage_fault_test.go`, and those in `test/metadata/quarantine_space_test.go`.
