# `maintenance start` counted a diverged replica as usable

Found by a second reader, a model, and reproduced in simulated time.

**Symptom.** With one of three replicas in the minority, the command accepted the server of another. The group then has no leader if the third lags.

**Cause.** The check counted every caught-up voter, but a replica in the minority never campaigns.

**Fix.** A replica that reports a divergence does not count toward the remaining majority.

**Cost.** Such a maintenance needs `--force` until the diverged replica is replaced.

**Tests.** `TestMaintenanceDoesNotCountDivergedReplica`.
