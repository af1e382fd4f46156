# `recover` gave up a survivor that restarted, which then deleted its replicas

- **Found by** the backup tester, a model.
- **Symptom.** The survivor crashed 2 s into the command and returned 40 s later. The command restored an older backup and exited with 0, and 100 of 100 later puts were lost for good.
- **Cause.** Each step planned from its own survey alone. And a server deleted its passive replica for any new one, even if it was later than the backup.
- **Fix.** A run remembers each store that has reported a replica, and fails after 30 s without one of them.
  A server keeps a replica that is later than an imported source until `confirm-recovery`, which also covers a crash just before the run.
- **Safety.** The first rule only refuses. The second keeps a fenced replica, which no configuration lists, and delays the creation of an empty one, like a server that is down.
  The comparison follows the fence, since the applied index may be behind the log until then.
- **Cost.** Such a server is no voter of those groups until the confirmation. The rule omits recoveries from a survivor: nearly every server that returns after one
  is a few entries ahead, so the new writes would stay on one replica.
- **Tests.** `TestRunningRecoveryDoesNotGiveUpASurvivorThatStops`, `TestReplicaThatARestoreMissedIsKeptUntilTheConfirmation`.
