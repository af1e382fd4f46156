# An administrator's completion got the 403 of another key

Found by the tester of S3 versioning and grants, a model.

**Cause.** A completion's write ID derives from the request alone, and the refusal of a create grant is a recorded outcome.

**Fix.** Callers without a write grant on the key derive another ID. Only one of the two can commit, because that closes the upload.
A completion that finds the upload closed also looks for a commit under the other ID, so a retry gets the first result after a change of grants or an upgrade.

**Limit.** A v0.3.0 gateway does not know the second ID, so it is [used only once all gateways are upgraded](completion-retry-across-releases.md).

**Test.** `TestRefusedCompletionOfCreateGrantDoesNotBindWriter`.
