# A key of an S3 target went back to an older version

Reported by a tester, a model. The source held A, B and A in turn. Two mirrors behind a delaying proxy both exited with 0, and MinIO held B.

**Cause.** A writer confirmed the stamp, and then aborted the key's other uploads. The upload of the second A could complete between the two. It kept the ETag of the first, so B's `If-Match` passed.
The argument had assumed that B commits between the two A.

**Fix.** The writer also confirms the stamp after the aborts.

**Cost.** One `HeadObject` for each replacement.

**Test.** `TestLateCompletionFailsAfterRewriteOfEqualContent` fails without the fix.
