# A follower released fragments that its durable copy needed

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** With a `read_lease` of 2 s, the follower stopped during a snapshot. A restore from its 17 s old copy had up to 31 unreadable objects of 3,000.
- **Cause.** During a snapshot it reported the shard time of the unfinished copy, and a shard keeps only the garbage after the highest reported time.
- **Fix.** It reports the durable copy's time until that is 2 minutes behind. The manifest now stores that time, since the log of the copy may be
  impossible to extend after a restart.
- **Cost.** A new, optional member of `backup.json`, which v0.3.0 ignores. If the durable copy cannot be extended, the shard waits for neither copy
  during a few seconds after those 2 minutes. The snapshot starts again if the log is truncated just then.
- **Test.** `TestUnfinishedSnapshotReleasesNoFragmentOfTheDurableCopy`.

**Safety argument.** Let D be the shard time in the durable manifest, which only grows within a generation. Every report is at most D, or at least
D plus 2 minutes. A reported time is one that the shard has reached, so in the second case its wait for D has already ended.
A manifest of v0.3.0 has no D until the first update of each group, and is treated as 2 minutes behind until then.
