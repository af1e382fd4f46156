# An interrupted restore could not be continued

`TestConcurrentAndInterruptedRecoveriesUnderLoad` found it, with one of 70 seeds. A run ended after its map had reached a storage server, but not the
empty server on which it recovered the control group. Each later run failed with "answers, but has not applied the cluster map".

**Cause.** The survey waited for every store that the map lists to enroll. Without a control leader, only the next step of the run could send that server the map.

**Fix.** While the control group lacks a majority, the survey waits for an empty store only if this run has sent it a map that recovers the group on it.
Such a store has no replica to report or to fence. This costs nothing.

**Test.** `TestRestoreContinuesIfItsTargetMissedTheMap`.
