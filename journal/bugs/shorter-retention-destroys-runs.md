# A shorter retention destroyed retained runs without a warning

**Symptom.** `bucket update --retain 1s` exited with 0, and every deleted run of the bucket was gone for good.

**Cause.** The control group requires `may_shorten_retention` to lower a retention, but the command always set it. And that check compares
only `retention_ms`, so two other changes needed no consent in any interface: a first retention on a versioned bucket, and disabled versioning.

**Fix.** `UpdateBucket` compares the lifetimes of the two policies, and refuses a shorter one with the count of retained versions, unless that is 0 or
the caller consents. After a recovery of the control group, any `--retain` counts as shorter, since it replaces a policy that only the shards know.

| Interface | Consent |
|---|---|
| `bucket update` | `--force` |
| Go | `MayShortenRetention`, as before |
| S3 | None is needed. PutBucketVersioning cannot shorten a lifetime, and a lifecycle rule for noncurrent versions asks for their deletion. |

**Rejected.** Counting only the versions that are due at once. It accepts `--retain 1s` directly after an `rm`, and needs a listing of the bucket
or a scan of each shard. The chosen count is one counter per shard.

**Races.** A version that is retired between the count and the update [keeps its lifetime](shorter-retention-races-with-removal.md). A policy that changes between them makes the control group refuse the update.

**Tests.** `TestShorterRetentionNeedsForceWhileVersionsAreRetained`, `TestUpdateBucketRefusesToShortenTheLifetimeOfVersions`.
