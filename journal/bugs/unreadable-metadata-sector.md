# One unreadable sector failed gets, and stopped its server after every start

The tester of metadata, a model, made one block of one table return EIO. No get of its keys succeeded, although two replicas were intact.

## Cause

A query returned the error as `INTERNAL`, which clients do not retry. A background read stopped the host, but only a checksum error
led to a salvage.

## Fix

A read that returns EIO is repeated twice, each time after a synced write. If it still fails, the host stops and its store is
[salvaged](two-bit-errors-stop-all-shards.md). A query that meets an EIO or a checksum error answers `UNAVAILABLE`.

Marking every EIO as corruption was rejected: an outage of a shared device would make all servers discard intact replicas.

## Safety argument

The salvage is unchanged, apart from this second reason to omit a replica. An EIO never quarantines a store, and omits a replica only
if it repeats during the salvage while the device accepts writes. Only queries get the new code, and they have no effect.
The argument assumed that every peer has the rows, which [a learner does not](drain-discards-sole-replica.md).

## Cost

That of a salvage. Below revision 3 the server stops at each read of the sector, without a salvage. A sole voter keeps running, and
fails the reads of that block. A bad sector in the log or the manifest has [its own fix](unreadable-sector-stops-start.md).

## Tests

`TestUnreadableSectorFailsNoGetAndIsSalvaged`, `TestDeviceOutageIsNoBadSector`.
