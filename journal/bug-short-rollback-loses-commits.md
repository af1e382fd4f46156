# A short rollback loses commits that one replica still has

Found by the tester of the known limits, a model. **Open.**

**Symptom.** A metadata server returns with a slightly old disk while the only other replica with the latest commits is down. Acknowledged
commits vanish, and `status` does not say that one replica has them. A paused server that resumes after its copy has run has the same effect.

**Cause.** No answering node witnessed the lost syncs. The two running servers cannot tell this from a restart, after which they must serve.

**Design, not built.** It protects the replica once it returns.

1. Detect an append whose index is at most both commit indexes and whose term differs from the local one. Record that durably, report it,
   and refuse appends and snapshots.
2. Have that replica tell the leader, which then refuses reads and proposals until the operator recovers from it or empties it.
3. Part 1 misses uncommitted entries and a return that starts with a snapshot. So a store that passed its rollback check without a co-voter
   exchanges no batch with that co-voter until their counts have been compared.

**Tests.** The scenarios `short_rollback_loses_commits` and `resumed_server_loses_commits` in `test/known` are expected to fail.
