# `publish` accepted files that a restore had made unreadable during the call

Found by a tester (a model). A backup was restored while a repeated `publish` uploaded deleted files. It exited with 0, and 59 of 60 files were unreadable.

**Cause.** The call judged all versions by the first map that it had fetched.

**Fix.** Each try fetches its own map, and a confirmation of an existing manifest starts another try if a shard was recovered since the try began. A new manifest already failed by its intent's map epoch.

**Safety.** A try that succeeds had no recovery between its first lookup of a file and its last check, so its map has every recovery that those lookups can have seen. While the control group is unavailable, the check uses the cached map.

**Cost.** One more refresh of the map for a repeated `publish`.

**Test.** `TestPublishRewritesFilesThatARecoveryRestoresDuringTheCall`.

**Review.** A model that had not written the change read the argument against the code, and found no gap.
