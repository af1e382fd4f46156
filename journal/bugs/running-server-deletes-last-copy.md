# A running metadata server deleted a shard's last copy

- **Found by** a model that reviewed [the fix for a starting server](replaced-replica-deleted-as-last-copy.md), and shown in the simulator.
- **Symptom.** A server's replicas are replaced while it is cut off. The other metadata servers are lost, the partition heals, and `recover` finds no replica.
- **Cause.** The server got the map from a storage server, and removed the replica at once. A running server's map can be as late as a starting one's.
- **Fix.** It fences every replaced replica of a shard, and removes it once the shard answers. A new replica of that shard on the same server waits for the removal.
  Between the answer and the removal it fetches the witnesses' maps, because the leader may belong to a restore that it has not heard of.
- **Safety.** The argument of the earlier fix applies, and:
  - The fence stops the replica before it applies uncommitted entries, and a read that spans a change of leadership fails.
  - Sequence numbers are epochs. A replica is marked as leaving and dropped in two later epochs, so a new one never has the passive ID.
  - A new replica is a learner until it has a snapshot, so no quorum waits for it.
- **Cost.** A move frees its space about 250 ms later, after a read and a round of the witnesses. Under a leader of v0.2.0, which lacks that read, it does so only after the upgrade.
- **Test.** `TestRecoveryContinuesFromReplicaReplacedDuringPartition` fails without the fix.
