# A lost file of term starts counted toward a recovery's quorum

The Raft tester, a model, suspected it from the code. In simulation, `recover` committed an aborted put when one holder of the [term starts](aborted-write-appears.md)
had a corrupt or missing file, and all others were down.

**Cause.** The storage server answered that it had no starts.

**Fix.** A read of a corrupt file fails, so that server does not count. Without a quorum, `recover` refuses and names the file. A save replaces the file,
and a leader [saves again](term-starts-not-saved-again.md) when a storage server restarts, as after the loss of its directory.

**Safety argument.** The servers that count are a subset of the previous ones, and must still be a majority.

**Cost.** A recovery can need one more storage server for each that has a corrupt file.

**Test.** `TestRecoveryCountsNoCorruptTermStartsTowardQuorum` fails without the fix.

## Missing and replaced files

A missing file still counted, because it is also the normal state. So did a corrupt one that a deposed leader's save had replaced.

**Fix.** `term-start-index` lists the shards that a server has saved, those whose file it has replaced, and whether the node has had another directory.
The server reports such starts as incomplete. Without a majority of complete answers, `recover` refuses a survivor with undecided entries, unless it has `--accept-unverified-writes`.

**Safety argument.** A save is acknowledged only after the index lists it, and a loss is recorded before the file is replaced. A new directory is incomplete unless the map lacked
its node. So a complete answer has every acknowledged save, unless the directory was rolled back, and a majority intersects each. A start after the survivor's last term needs no majority: the fence then decides each
entry or finds the gap. Incomplete answers are still merged, and the change only adds refusals.

**Cost.** Two writes at the first start, and one per shard. An emptied server stays incomplete, so a recovery can need the flag once half have been emptied.

**Still open.** A directory with `witness` but neither file looks like one of v0.3.0, which saved nothing: `TestKnownIssueRecoveryCommitsAbortOfEarlierRelease`.
Distrusting it would need the flag in most recoveries of an upgraded cluster, and was not built.

An old copy of a directory also counts as complete: `TestKnownIssueOldStorageDirectoryCountsTowardQuorum`. The model that reviewed the fix showed it on real processes.
With the other holders down, every answer equals that of a cluster in which the write was acknowledged and nothing was saved. So only a refusal whenever a storage server is silent could prevent it.

**Tests.** `TestRecoveryCountsNoLostTermStartsTowardQuorum` and `TestRecoveryRefusesWithoutAnyHolderOfTermStarts`. The latter also shows that holders which are merely down cause a refusal.

**Closed in v0.5.0** by the [witness group](../witness-group.md). `recover` allows for one old copy (`TestOldCopyOfWitnessLetsNoAbortedWriteCommit`), and refuses a survivor
that has been behind since the group formed (`TestRecoveryRefusesSurvivorThatHasBeenDownSinceTheGroupFormed`). These replace the two expected failures.
