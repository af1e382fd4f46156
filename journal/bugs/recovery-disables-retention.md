# A recovery turned off a retention that the bucket reported

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** A bucket got `--retain 30d` after the backup, which had only its versioning. After the restore, a plain `rm` destroyed data.
- **Cause.** A recovery raises the epoch of each policy, so a shard could not tell its older policy from one that the map had lost. It kept the one with
  the longer lifetime, and that of versioning without a retention is unlimited.
- **Fix.** A recovered policy carries the range of the epochs that may be lost. A shard replaces any policy outside it, and merges one within it.
- **Cost.** Two fields of `RetentionPolicy`. Log entries use the rule from revision 3. `RecordRecovery` applies it at any revision, because a backup of v0.3.0
  is restored at revision 2. A merge of versioning alone with a retention retains for 100 years, until an administrator sets the retention.
- **Tests.** `TestRetentionThatIsNewerThanTheShardsCopyApplies`, `TestRecoveryAppliesNewerRetentionAtRevision2`, `TestMergeLostPolicy`.

## Safety argument

- A policy whose epoch is at most `surviving_epoch` is the surviving one or a predecessor, so the map's is its legitimate successor.
- A lost policy has an epoch between `surviving_epoch` and `recovery_epoch`. Another recovery keeps the lower bound and raises the upper one.
- A merge has at least the lifetime of each policy, and a retention if either has one. The shard marks it, and so merges it into every later policy
  that is still marked in the map. Only an administrator's `--retain` clears that mark.
- The rule reads only the entry and the bucket's row. `RecordRecovery` runs on the only replica, before any snapshot of it.
