# `verify` missed a write within the resolution of a timestamp

Found by a tester (a model). With timestamps of 1 s, a file was rewritten after its read and within the same second.

**Cause.** Only `publish` waited for its states to become conclusive.

**Fix.** Both use [one rule for all scans](../stable-scans.md).

**Cost.** Up to 2 s where timestamps are coarse.

**Test.** `TestManifestEqualsTheDirectoryAtOneInstant`, which covers the steps that both share.

**Review.** A model that had not written the change wrote, created and replaced a file in the second of the previous change, with timestamps of 1 s. All six commands exited with 1.
