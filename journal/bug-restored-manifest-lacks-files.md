# A restored manifest can lack files (open)

- **Found by** the tester of clocks and procedures, a model. After a restore from a follower, 7 of 20 manifests lacked files, and `fsck` was clean.
- **Cause.** The shards are copied seconds apart, and a run's files and its manifest are on different shards. Survivors that lag have the same effect.
- **Not fixed.** These designs were examined, and none was built:

| Design | Obstacle |
|---|---|
| Restore every log up to one common time | Entries of different shards have no common order but their leaders' clocks. Every shard would have to keep the fragments of the oldest copy, so a shard without a leader would delay all others. |
| Delete the incomplete manifests after `recover` | The shards already serve them. A delete also bars the key in a write-once bucket, and cannot tell a lost file from one that a user has removed. |
| Drop the recent manifests with missing files before a shard is activated | The most promising. It needs lookups in passive replicas, and all shards imported before the first serves. It misses a run whose removal was copied in part. |

`download` and `verify` fail for such a run, and publishing it again restores its files.
