# A returning metadata server deleted a shard's last copy

The Raft tester, a model, found it on real processes, also in v0.3.0. A server's replicas are replaced while it is down. It returns after all other metadata servers are lost,
and `recover` finds no replica.

**Cause.** The server fetched the map from the storage servers, and removed every replica that the map did not assign to it. A map does not show that the successors still exist.

**Fix.** At its start, the server fences such a replica of a shard, and removes it only after a linearizable read of that shard. `recover` can use it like any passive replica.

## Safety argument

1. The fence precedes the start of the replicas. A passive replica neither votes nor serves, so the shard behaves as after a removal.
2. Its ID is the old one plus 1. The replacement has consumed at least that sequence number, so the node gets no later replica with that ID.
3. No leader saves [term starts](aborted-write-appears.md) for a removed replica. So the fence marks any command after the commit index as unverified,
   and `recover` then refuses without `--accept-unverified-writes`. A later fence keeps that record.
4. Otherwise the copy is a prefix of the committed log, like an old backup. A later replica or backup is preferred.

**Still removed at once:** a replica of the control group, which the cached maps replace, and a damaged one.
[A later fix](running-server-deletes-last-copy.md) covers running servers, and [another](full-disk-blocks-fence.md) full disks.

**Cost.** The copy keeps its space until its shard answers. It could also [hide a later backup](survivor-misses-first-backup.md), which is fixed.

**Tests.** `TestRecoveryContinuesFromReplacedReplica` and `TestReplacedReplicaIsRemovedOnceItsShardAnswers` fail without the fix.
