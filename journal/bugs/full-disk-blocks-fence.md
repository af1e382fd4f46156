# A full disk blocked the start of a server with replaced replicas

- **Found by** the tester of [kept replicas](replaced-replica-deleted-as-last-copy.md), a model, on real processes. No release had it.
- **Symptom.** A metadata server crashes, its disk fills up, and its replicas are replaced. It then never joins.
- **Cause.** The fence applies the log and flushes the database, which waits for the space that only the later removal frees.
- **Fix.** Before it applies any log, the server asks the shards, and removes the replicas of those that answer. It repeats that while one remains and no flush fits.
- **Rejected without a run.** A fence without a flush: the later removal needs one too, once other replicas have applied their logs.
- **Safety.** The removal has the same evidence as before. The map is saved first, so no later start expects the replica.
- **Cost.** Such a start takes 1 s longer if a shard is down. It waits for that shard if less is free than about four memtables, or a sixteenth of a small disk, even if the fence would fit.
- **Test.** Both cases of `TestServerWithFullDiskRemovesReplacedReplica` fail without the fix. It replaces the tester's script, which failed in 2 of 7 runs before and in 0 of 9 after.
