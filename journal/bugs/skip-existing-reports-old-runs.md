# --skip-existing reported old runs after a restart

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** A watch that started just after the metadata servers reported up to all 20 old runs.
- **Cause:** The change log has the time of a commit's application, which a replay or a lagging follower makes late.
- **Fix:** The leader refuses if it has applied a matching commit from before its leadership since the start of the watch. Omitting it
  would be unsafe, since it may have been acknowledged after that start.
- **Cost:** Such a watch exits with 6, also after a plain failover.
- **Test:** `TestSkipExistingNeverReportsACommitThatANewLeaderAppliesLate`.
