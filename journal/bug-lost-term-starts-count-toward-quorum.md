# A lost file of term starts counted toward a recovery's quorum

The Raft tester, a model, suspected it from the code. In simulation, `recover` committed an aborted put when one holder of the [term starts](bug-aborted-write-appears.md)
had a corrupt or missing file, and all others were down.

**Cause.** The storage server answered that it had no starts.

**Fix.** A read of a corrupt file fails, so that server does not count. Without a quorum, `recover` refuses and names the file. A save replaces the file,
and a leader [saves again](bug-term-starts-not-saved-again.md) when a storage server restarts, as after the loss of its directory.

**Safety argument.** The servers that count are a subset of the previous ones, and must still be a majority. A save has all starts of its leader's log, so it restores a replaced file.

**Still open.** A missing file counts until the next save. It is also the normal state, since a shard saves nothing while its replicas are current.
Distrusting it would make most recoveries with one silent storage server refuse. `TestKnownIssueMissingTermStartsCountTowardQuorum` shows it.

**Cost.** A recovery can need one more storage server for each that has a corrupt file.

**Test.** `TestRecoveryCountsNoCorruptTermStartsTowardQuorum` fails without the fix.
