# A manifest that lists itself hung the mirror

Found by a tester (a model). A script had indexed a directory twice.

**Cause.** The run waited for the lock of each file, and held that one itself.

**Fix.** No manifest can hold its own checksum, so that file is lacking. Nor does the entry protect the manifest from a sweep.

**Test.** `TestManifestThatListsItselfIsCopied`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change nested two manifests that list themselves. The command exited with 1 instead of hanging, and a sweep removed the copies, for both kinds of target.
