# A server of an empty cluster voted in the original groups

Found by the tester of recovery, a model. Two of three original directories were put back after an empty cluster had formed. The third
server counted as its original replica, led shards, and acknowledged puts that were lost when its original directory returned.

**Cause.** Every genesis assigns the same replica IDs. A Raft batch carried its sender's store ID, but nobody compared it.

**Fix.** [Connections compare the genesis](gateway-uses-empty-cluster.md), so such a server finds no witness and starts no replica.
A host also drops each batch, confirmation and snapshot unless its map lists the sender's store for that node or for one of its replicas.
That covers senders of earlier releases. A backup import has node ID 0, and is still fenced by its replica ID.
A store with a live bucket is no longer quarantined because the node's cached map has another genesis: the node refuses to start.

**Safety.** Raft tolerates lost messages, so the filter cannot harm safety, even with an outdated map. Store IDs are 64 random bits, so a map lists
none of another genesis. A receiver learns of a new store by `WATCH_MAP`, which needs no leader, so elections do not depend on each other.

**Cost.** One map lookup per batch. A new store's first batches can be dropped until the map arrives. The batch format is unchanged.

Tests: `TestServerOfEmptyClusterDoesNotVote`, `TestBatchFromUnlistedStoreIsRefused`. The mutant `empty-disk-rule` now disables this filter too,
and `TestEachRedundantCheckHasAFailingTest` removes each of the two checks alone.
