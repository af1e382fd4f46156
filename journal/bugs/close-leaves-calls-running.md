# `Client.Close` left a `PutCommand` running, and hid an unknown outcome

Found by the tester of the Go package, a model. The call ran until its silent command ended. Separately, a `Commit` that was repeated after `ErrOutcomeUnknown` and `Close` returned only `ErrClosed`.

**Cause.** Only remote steps noticed the close, and their refusal bypassed the classification of write errors.

**Fix.** `Close` ends the context of `PutCommand`, `PutFile` and `GetFile`, at the cost of one context for each call. That `Commit` returns both errors.

**Tests.** `TestPutCommandEndsWhileTheCommandIsSilent`, `TestCommitOnClosedClientKeepsUnknownOutcome`.
