# `publish --in-place` succeeded for a file that was replaced just before its commit

Found by a reviewer (a model), in a simulated cluster. A file was deleted by name after the last listing, and put again with other content. The call succeeded for a run that cannot be downloaded.

**Cause.** The [check after the commit](in-place-commits-interrupted-publish.md) accepted any version of the key.

**Fix.** It compares that version with the manifest's entry.

**Cost.** A read of such a file, if it is a multipart object of the listed size.

**Test.** `TestPublishInPlaceComparesAFileThatIsReplacedJustBeforeItsCommit` failed without the fix.
