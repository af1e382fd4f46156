# Draining a sole metadata server with a bad sector deleted the shard's only copy

Found by the tester of recorded histories with disk faults, a model. With `replica_count = 1` and one unreadable table block, it added
a server and drained the first. 14 of 30 sampled objects were gone for good.

## Cause

The snapshot met the sector. The new, empty learner counted as a peer, so the store was
[salvaged](unreadable-metadata-sector.md), which discards the rows of a replica for its peers to restore.

## Fix

A store is salvaged only if each of its groups has another voter on a store that the map still lists. A host with a sole voter keeps running
after a bad sector. It also proposes no state comparison while it has only learners, since that scan would stop it.

## Safety argument

A replica becomes a voter only after it has caught up, so a voter has had the rows. A replica that is uninitialized or already damaged has
none to lose. If the store fails to open, its configurations are unknown. A peer then counts only if it was added no later than the local
replica, so it is no learner that waits for the local rows. When the salvage is refused, an EIO changes no file, and a checksum error
moves the whole store to `quarantine/`.

A salvage still does not ask whether that voter can read its own copy. So it [retains the tables](salvage-destroys-every-replica.md)
of a damaged replica until a snapshot has replaced them.

## Cost

The drain of such a shard never finishes. The oldest replica of a group is not salvaged if its damage prevents the opening of the
store: the store is quarantined after a checksum error, and the server stays down after an EIO.

## Tests

`TestDrainKeepsSoleReplicaWithUnreadableSector`, `TestSoleVoterWithBitErrorKeepsItsRowsDuringDrain`.

A checksum error has since become [salvageable with sole copies too](recover-quarantines-only-survivor.md).
