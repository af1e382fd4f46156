# A manifest that lists itself hung the mirror

Found by a tester (a model). A script had indexed a directory twice.

**Cause.** The run waited for the lock of each file, and held that one itself.

**Fix.** No manifest can hold its own checksum, so that file is lacking. Nor does the entry protect the manifest from a sweep.

**Test.** `TestManifestThatListsItselfIsCopied`. [The design](../mirror.md) has the safety argument and the cost.
