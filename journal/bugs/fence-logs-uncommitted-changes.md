# The audit log recorded changes that never committed

- **Symptom.** A leader was cut off with an uncommitted delete, and its replica was replaced. On its return it logged the delete, although `resolve` reported it as aborted.
  The record's `id` could equal that of a real one. The [check of the promises](../promise-check.md) found it. v0.4.0 has the same code.
- **Cause.** `FenceGroup` applies the whole log, because a recovery may need it. `Apply` wrote an audit record for each entry, as if it were committed.
- **Fix.** Above the commit index, the fence captures an entry's records and stores them in the batch of its rows. `ActivateGroup` appends them to the audit log, and
  `RemoveGroup` deletes them with the rows. This covers every fence, of shards and of the control group, and every stream.
- **Safety argument.**
  - *No false record.* An entry up to the commit index is committed. A later one is logged only when its rows become the first state of a generation.
  - *No lost record.* If a later entry did commit and its group continues, the other replicas apply and log it. If the group is lost, the entry takes effect through the
    recovery's source, which has logged it or logs it at the activation, unless it got it in a snapshot.
  - *Crashes.* The records are atomic with the applied index, and survive a second fence. The activation appends them before it deletes them, and the flush that makes the
    deletion durable [waits for the audit log](audit-log-loses-deletes.md). An earlier crash repeats them with the same `id`.
  - *Replicas stay equal.* The keys are outside the state machine's prefix. A passive replica sends no snapshot, and the activation deletes them before any is sent.
- **The other effects of a fence,** by reading. `stopNode` ends the leadership and fails the pending proposals before the replay.

  | Effect | Why it is not visible |
  |---|---|
  | Change log | A watch checks the leadership before it adds an event from its window. The passive replica's `Load` empties the window. |
  | Waiters | A wake-up only repeats the lookup, which needs a leader. |
  | Usage, quotas, gauges of shards, ticks, delete queues | Only led shards are read. |
  | Cluster map | Only a recovery fences the control group, and the router then has that recovery's higher epoch. |
  | Salvage | It copies rows, including the deferred records, and applies no entry. A damaged replica is fenced without a replay. |

- **What remains.**
  - A crash during the activation can leave the records, although a repeated `recover` then chooses a better copy. The records of any change that a recovery loses stay too.
    That is no known issue: the first recovery had adopted those entries, and the logs equal those of a crash just after the activation.
- **Rejected.** Dropping the records: an acknowledged delete that a surviving follower holds above its commit index would have none after `recover`.
  Marking them as unconfirmed: existing queries would still count them, or else miss those that take effect.
- **Cost.** One row for each such entry with a record, on that server alone. No message and no sync is added, at any cluster size.
- **Tests.** `TestReplacedReplicaLogsNoUncommittedDelete`, `TestRecoveryLogsUncommittedDeleteThatTakesEffect` and `TestRecoveryLogsUncommittedMapChangeThatTakesEffect`, each with a mutant.

## The control group's last entry

**Cause.** The control group continues from the latest cached map, and not from its source's rows. If a later leader had overwritten the source's last entry, the activation still logged it.
That entry's change IDs stayed too, so a retry could have been answered as applied.

**Fix.** A leader derives each delta from an applied map, so only the source's last one can be uncommitted. The coordinator compares its records, which carry its epoch, with those of the map that it recovers.
The map contains the delta if one record is equal, and each other one is equal or has a later epoch. Otherwise the recovery names that epoch, the fence defers no record for it, and the activation deletes its change IDs.
A replica that is not the assigned source defers none, since nothing has compared its deltas.

**Limit.** "Set 5, then set 7" and "set 5, overwritten by set 6, then set 7" leave the same survivor and the same map, so neither logs the 5. If it has committed, a lost server has logged it, like the 7.

**Cost.** One field in the map, and no request.

**Tests.** `TestRecoveryLogsNoOverwrittenMapChange` and `TestRecoveryForgetsTheChangeIDsOfAnUnverifiedDelta`, which a model saw fail without the fix. `TestRecoveryLogsMapChangeThatALaterLeaderHasCommitted` covers the other direction.

## A restore from saved commits

**Cause.** The saved copy of a passive replica had only the state machine's rows, so its undecided writes took effect without their deferred records.

**Fix.** An export starts with the deferred records. The import stores them under their keys, and the activation appends and deletes them as for a survivor. An active replica has none, so ordinary backups do not change.

**Test.** `TestRestoreOfSavedCommitsLogsTheirUndecidedDelete`, which a model saw fail without the fix.

**Review.** A model that had not written the last two fixes read them, and found no defect. It ran them only in the simulator.
