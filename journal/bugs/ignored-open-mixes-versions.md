# An ignored open let a download mix two versions

Found by the tester of the latest fixes, a model. A reader opens content A, and its clock steps back by 30 s. After an overwrite it reads a first range of B.
The overwrite is reverted, and its second range has the bytes of A.

**Cause.** The [fix for retransmitted opens](retransmitted-open-reopens-key.md) answered an open with an earlier date, and left the session at A. Its safety argument
assumed that A never returns. Also, `mergeAnswers` dropped another replica's later date at an equal version, so a new leader could accept a retransmitted open.

**Fix.** The server cannot tell whether the client waits for such an open, so the session becomes ambiguous: its hashes are 0, and its version is one below the opened one.
Every continuation and mc's delete get 412 until an accepted open. `mergeAnswers` takes a later date, and the ambiguity.

**Safety.** A majority holds the ambiguous session before the open is answered. Its hashes match no object, so no continuation is served or changes its version.
It replaces every copy below the opened version, because it wins within one version; copies still merge in any order. Its version is below the key's, so a leader
that lacks it queries a majority before it serves a continuation, and an open of the key's version replaces it. An open with an earlier date changes nothing only if it finds
the session's content, or if the session has already passed its version, which takes [a concurrent download](two-processes-mix-ranges.md) by the same reader.

**Cost.** One round to a majority for such an open. After a retransmitted open, a download gets 412 even if its content is restored. The protocol has no new field.

**Rejected.** Refusing the open would fail plain GETs and HEADs of a frequently overwritten key whenever two requests of one reader are reordered across a second.

**Tests.** `TestSupersededOpenIsNotContinuedInRestoredContent`, `TestAnswersWithEqualVersionMergeInAnyOrder`.
