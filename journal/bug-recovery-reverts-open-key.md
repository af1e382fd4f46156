# A download continued in the version that a recovery restored (open)

Found by a model, in simulation. A key is put, backed up and overwritten. A reader opens it, and the metadata is restored from the backup.
The reader's next range is served from the first version.

**Cause.** The history start correctly reports that the session may be lost. But the range guard then refuses only if the row shows a recent overwrite,
and the recovery has lost that too.

**Possible fix, not attempted.** Drop a recovered shard's sessions, and refuse continuations without a session for an hour.

**Test.** None shows the bug. `TestOverwriteIsRefusedAfterRecoveryOnSurvivorWithoutSession` shows that an overwrite after a recovery is refused.
