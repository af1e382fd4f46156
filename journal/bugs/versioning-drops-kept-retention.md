# A change of versioning ended the retention that a recovery had kept

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** The map had lost an extension from 20 s to 1 h. After a key without administrator rights enabled versioning, the shard applied 20 s.
- **Cause.** Every change built a policy without `is_recovered`.
- **Fix.** A change keeps the mark unless an administrator sets the retention. A bucket's first policy after a recovery gets it too, since the map may have lost
  an earlier first one. [The merge and its safety argument](recovery-disables-retention.md) are shared.
- **Cost.** While a shard has a lost policy, disabling versioning has no effect there. Below revision 3, an extension of the retention still clears the mark.
- **Test.** `TestVersioningKeepsRetentionThatTheMapHasLost`.
- **The tester's scenario** needs a map that loses an acknowledged update, which [no longer happens](revoked-key-and-rule-return.md) by a crash. A copy of it puts back
  the storage servers' earlier map files instead. That copy fails on v0.3.0 and passes now. The original can no longer complete its setup, and
  shows nothing. The test above still covers the case: it restores an earlier copy of the control group, without any cached map.
