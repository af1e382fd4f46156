# After a lost session, `mc mv` deleted a source that it had truncated

Found by a model that read [the fix for old sizes](reader-uses-old-size.md). With mc 2025-08-13, a key grows after the HEAD, and the only metadata server
restarts before the GET or before the delete. Either way 100,000 of 150,000 bytes were copied, and the source was deleted.

**Cause.** Only continuations checked for a lost session. The GET started a new one without `MayUseOldSize`, and the delete accepted an absent one.
A short range of s3fs had the same gap.

**Fix.** Both use the continuation's check. If a lost session may have held other content, the delete is refused, and a request that ignores the size sets the mark.

**Safety.** The change only adds refusals and marks; rows are read and confirmed as before. Suppose that the content changed between the HEAD and the GET.
If the session was lost before the GET, the GET finds none of the current version and a recent `content_changed_unix_ms`. It is signed, so it asks a majority
for the time of the loss, and sets the mark. If it was lost after the GET, the delete finds the same, and is refused.

**Cost.** For an hour after a possible loss, mc cannot delete a key that was overwritten within the last hour, unless a session of its HEAD or listing remains. `mc rm` sends one.

**Tests.** `TestMoveOfMcKeepsChangedSourceAfterLostSession`, `TestShortRangeAfterLostSessionDoesNotValidateCachedSizeOfS3fs`.
