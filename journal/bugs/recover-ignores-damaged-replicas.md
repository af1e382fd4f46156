# `recover` ignored the state of damaged, diverged and replaced stores

Found by a second reader of the [salvage](two-bit-errors-stop-all-shards.md), a model. Each case was then reproduced in simulated time.

| Defect | Fix | Test |
|---|---|---|
| The survey omitted damaged replicas, so `recover` chose a lagging survivor and deleted their later logs. | They are reported. `recover` refuses a source that is older, unless it has `--discard-damaged-replicas`. | `TestRecoveryRefusesToDiscardLaterLogOfDamagedReplica` |
| A damaged control replica failed `GET_REPLICAS`, and with it every recovery while its server ran. | A replica without rows has no unapplied entries to report. | `TestDamagedControlReplicaDoesNotHideShards` |
| The log of a damaged replica was truncated, until it no longer continued the only intact peer's state. | It is retained without a time limit, up to 4 GiB of shared log. | `TestDamagedReplicaRetainsItsLog` |
| A survivor in the minority was ranked by its log alone, so its wrong rows could become the group's. | It is the source only if no other replica survives. If its log is later, the first rule applies. | `TestRecoveryPrefersIntactSurvivorToDivergedOne`, `TestOnlySurvivorLeadsAlthoughItHasDiverged` |
| With such a replica and a lagging one, no leader can be elected, but `recover` saw a majority. | The survey counts only votes that a possible candidate would get. | `TestRecoveryNamesDivergedSurvivorWithLaterLog` |
| A replaced store that returned before `confirm-recovery` was quarantined. | The server keeps it, names the cause and exits, until the confirmation. | `TestReplacedStoreIsKeptUntilRecoveryIsConfirmed` |

**Safety.** The source is still a replica or the backup, and is fenced and activated as before. A group that now counts as lost has no leader, and
the fence stops all its replicas that answer. The minority record survives the fence, so the survey after it ranks the survivors as the first did.
The activation deletes the record.

**Cost.** Three fields in the survey. `recover` can refuse where it used to lose entries silently. A damaged replica holds back the truncation of its
server's log. A server whose replaced store has returned is down until the confirmation, or until its directory is moved aside.

**Not done.** A recovery does not join a damaged replica's log to a backup's rows, nor a diverged replica's log to an intact one's. It does not read a
replaced store, because that would have to register first, and would then get new replicas in place of the ones that it keeps.
