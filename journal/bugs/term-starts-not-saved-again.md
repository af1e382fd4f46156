# An aborted write appeared after a recovery, if the storage servers had changed

The Raft tester, a model, found two cases on real processes. Only a leader logs a put, and the others abort it while that server is down. Their majority is then lost, and `recover` commits the put.

- The storage servers were upgraded from v0.3.0 after a failed condition in the same term.
- The half of the storage servers that had saved the [term starts](aborted-write-appears.md) were drained.

The simulation shows a third: added servers form a majority with those that missed the save.

**Cause.** A leader saved once per term, but a half intersects a majority only within one set of servers.

**Fix.** A save now holds for a term and a hash of the storage servers: their IDs, revisions, start IDs, and whether they are **staying**, that is, have a disk in service.
While a replica is behind, the leader saves again at the first heartbeat after a change. It reports no drained disk until it has a current save.

## Safety argument

1. A save needs at least as many staying holders as there are servers without it. So the holders remain half, whichever of the other servers are removed.
2. A staying server is removed only after every shard has reported its last disk as drained, from a map in which it no longer stays. That leader has a save for this map,
   or all its replicas have an entry of its term and need no start. A save has the starts of all earlier terms, so it covers earlier leaders' aborts.
3. A server of an earlier release still counts as a holder. Its upgrade changes the hash, so an abort that a leader reports under the new map follows a real save.
4. Additional saves hold only committed positions, and so exclude no acknowledged write.

Until the next save, an added or upgraded server is like one that has [lost its file](lost-term-starts-count-toward-quorum.md). A leader that is elected after the change
saves only at its first abort or reclamation. Step 2 also assumes that no later leader saves from a map that predates the drain.

**Cost.** While a replica is behind, each start of a storage server causes one save per shard, and a drain waits for one. During a drain, a save can need more than half of the servers.

**Tests.** `TestRecoveryCommitsNoAbortedWriteAfterStorageDrain`, `TestRecoveryCommitsNoAbortedWriteAfterStorageExpansion` and
`TestRecoveryCommitsNoAbortedWriteAfterStorageRestartWithoutTermStarts` fail without the fix. `TestStorageUpgradeChangesServersHash` covers the revision.
