# Audit records named the wrong access key

Found by a tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `resolve` of a refused write added a `refuse` record with the resolver's key. A refused CopyObject had two records. | Any result with a refused outcome counted as a refusal. | A `ResolveWrite` has no such record. |
| A search on the status page was a read by the key `node`. | The page's lookup named no caller. | It names the user who has logged in, and the browser's address. |

**Tests.** `TestRefusedDeletionOfRetainedVersionIsRecorded`, `TestSearchIsAuditedUnderTheKeyOfTheUser`.

**Review.** A model that had not written the change read the fix for `resolve`, and found no flaw.
