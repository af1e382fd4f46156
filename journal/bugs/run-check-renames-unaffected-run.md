# `recover` unpublished runs of shards that it had not recovered

- **Found by** a tester (a model).
- **Symptom.** A user had deleted one file of each run. After a recovery of other shards, their manifests were renamed.
- **Cause.** The check renamed a manifest for any absent file.
- **Fix.** A file counts only if its key or the manifest's is in a recovered shard, or if it is a manifest, which the check itself may have renamed. The confirmation applies the same rule.
- **Safety argument.** A recovery can separate a manifest from a file in two ways: it loses the file's write, or the manifest's delete. Each needs one of the two shards.
  Otherwise both keys have the state that they would have had without it. Unlike [the earlier exceptions](run-check-keeps-manifest-above-other-run.md), this reads no history and no clock.
- **Limit.** If either shard was recovered, a file that a user has deleted still renames the manifest. Those rows equal the ones that a lost write leaves.
- **Cost.** None. Multipart files of other shards are no longer read.
- **Test.** `TestRunCheckRenamesOnlyRunsThatTheRecoveryMayAffect`.

**Review.** A model that had not written the change checked the argument against the code, and found no partial run after four recoveries among 121 publishes on real processes. The limit is now a known issue with a test.

## Why the limit stays

Take a bucket without a retention, a run with the files f and g, and a recovery that restores the shards of the manifest and of g from a backup of 10:00.

| History | What happened |
|---|---|
| A | At 9:00 a user deleted f. |
| B | At 10:02 an S3 tool deleted the manifest, f and g. |

Without a retention, a delete leaves no row once its outcome and its removal record have expired, after about a day. So if the recovery is later than that,
both histories give the same rows: the manifest and g are current, and f is absent. In B the manifest must not return, since the run was gone before it lacked f. So a check that reads only the recovered state must rename in A too.

Separating them needs a permanent record. One in the manifest's shard would add a second log entry to every delete below a possible run, also through S3. One in the file's shard is a tombstone with a time for every deleted key,
and [comparing such times](run-check-keeps-manifest-above-other-run.md) was built and failed for a lagging survivor. The rename loses no content, and `recover` prints it.

A reviewer (a model) agrees for a delete whose records have expired. The argument does not exclude a fix for a later delete.
