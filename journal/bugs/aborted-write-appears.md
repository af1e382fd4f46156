# An aborted write appeared after a recovery

The tester of clocks and procedures, a model, let only a leader log a put. The other two servers resolved it as aborted, and were then lost. After `recover`, the object existed.

**Cause.** A survivor applies its whole log, since it cannot tell which entries the lost servers had committed.

**Fix.** While a replica is not caught up, a leader saves the start of each term in its log on half of the storage servers before it first reports an abort or
a failed condition, or [reclaims a fragment](uncommitted-put-replaces-saved-version.md). `recover` reads those from a quorum and puts them in the map. The fence skips the entries that they contradict.

**Safety argument.** An established leader's log is committed up to the first entry of its term, and terms never decrease along a log. So if (T, j) is committed, no entry of
a term below T at an index from j on can be, nor any of a term between T and that of entry j - 1. Only those are skipped, so no acknowledged write is. The rule depends only on the map,
so a fence can be repeated. Conversely, a quorum intersects the servers of every save, and a replica with an entry of the leader's term has no entry that the leader lacks.

**What failed.** The first design saved only the term, and cut an earlier survivor's log at its commit index. That index lags, so it would have lost acknowledged writes.

**A save after the assignment** was not seen, which needs lost servers that still run. From v0.5.0, `recover` reads the starts again after its ballot, and refuses if one excludes the source's last entry
(`TestRecoveryRefusesWriteThatIsAbortedAfterItsAssignment`). A leader polls the witnesses after each save, so either that read finds the save or the poll finds the recovery. The poll has no directed test.
[Missing term starts](term-start-gap-commits-aborted-write.md) were fixed later.

**Cost.** One file write on the storage servers per shard and term, only while a replica is behind.

**Test.** The three cases of `TestRecoveryCommitsNoWriteThatWasReportedAsNotCommitted` fail without the skip.
