# A survivor waited for storage servers that had been drained

The Raft tester, a model, found it on real processes, also in v0.3.0. All storage servers are replaced while a metadata server is down, and the other metadata servers are then lost.
The survivor never started its replicas, so `recover --node` failed.

**Cause.** A starting server fetches later maps only from the witnesses of its own map. None of those had one.

**Fix.** The survey sends the latest cached map to a starting server whose own map has no quorum among the servers that answer. It does so in a dry run too, which could otherwise show no plan.

**Safety argument.** That map comes from a node of the same genesis, never from a backup or an undecided ballot. The server would install it from any witness.
It still checks its store for a rollback and closes open ballots, now with the witnesses of that map.

**Cost.** One request for each such server.

**Test.** `TestRecoveryStartsSurvivorThatKnowsNoCurrentStorageServer` fails without the fix.
