# A restart reset the lag

Found by a tester (a model). The source was down, and the target lacked a run of 40 s before. The lag was that of the new process.

**Cause.** The time since the start stood for what no comparison had shown.

**Fix.** The lag is infinite until one has ended, also after a recovery of either site. A follower did not even notice that of its target, and now fetches that map every 10 s. The alert fires if a first comparison takes over 5 minutes.

**Test.** `TestLagIsUnknownUntilAllKeysAreCompared`, `TestFollowerComparesAllKeysAfterRecoveryOfTarget`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change restarted a follower with a limited bandwidth behind a run of 40 MiB. None of 37 samples of the lag was below the age of that run.
