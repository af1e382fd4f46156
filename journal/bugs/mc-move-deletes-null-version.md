# `mc mv` deleted a null version that it had truncated

Found by the tester of the S3 gateway, a model. Under suspended versioning, an overwrite between mc's HEAD and GET left 1 of 2 MiB locally, and no version in the store.

**Cause.** mc's GET has `versionId=null`, which the range guard took for another reader than that of the HEAD. So it never set [`MayUseOldSize`](reader-uses-old-size.md).

**Fix.** A whole GET of mc uses the key's session, also with that ID. Its HEADs and ranges of the null version keep theirs.

**Safety.** The higher version wins in a session, so an older null version does not move it. A newer one moves it as a GET without an ID does, with the mark. A GET of mc never clears the mark.

**Cost.** None. The local file is [still truncated](mc-truncated-download.md).

**Test.** `TestMoveOfMcKeepsNullVersionThatChangedBeforeGet`.
