# `recover` forgot the unusable replicas of a server that stopped

- **Found by** a tester of recovery, a model, as a lead. A unit test reproduced it; it was not run on real processes.
- **Symptom.** A server had only damaged replicas, or a quarantined store. If it stopped while the run repeated an inconclusive survey, the run gave up
  its entries without `--discard-damaged-replicas`.
- **Cause.** [The record of survivors](recover-gives-up-restarting-survivor.md) counted only intact replicas.
- **Fix.** Without that flag, such a server must keep answering too. Its store may change, since a quarantine replaces it and is then reported.
- **Safety argument.** The change only adds a refusal.
- **Cost.** A run also fails if a server with an irrelevant quarantined store stops. Its repetition succeeds.
- **Test.** `TestRunDoesNotGiveUpUnusableReplicasOfServerThatStops` fails without the fix.

## A lead that was ruled out

A [kept, replaced replica](replaced-replica-deleted-as-last-copy.md) ranks above a later diverged survivor, as any intact replica does. The command then refuses
and names the diverged one, so nothing is lost without the flag. `TestReplacedReplicaDoesNotDisplaceLaterDivergedSurvivorSilently` shows that.
The manual now says how to choose the diverged replica.
