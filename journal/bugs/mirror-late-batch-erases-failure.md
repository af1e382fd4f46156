# A late batch erased the conflict or failure of a key

Reported by a tester, a model. The metrics showed no conflict and no lag, and the key was not retried after its conflict had been resolved.

**Cause.** A batch records its results when its largest object ends. So its early success for a key replaced the result of a later try.

**Fix.** The lock of a key numbers its tries, and a result never replaces that of a later try.

**Cost.** None.

**Test.** `TestLateBatchKeepsConflictOfLaterTry` fails without the fix.
