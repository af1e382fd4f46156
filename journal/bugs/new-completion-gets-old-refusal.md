# A new completion got the 412 of an earlier call

Found by a tester (a model). After a 412 and a delete of the key, each boto3 call with the same parts and `If-None-Match` still got 412.

**Cause.** The write ID of a completion is derived from the upload and the request, so that any repetition finds the commit. The shard records a refusal under it too.

**Fix.** If that shared ID has a refusal, a request with an invocation ID commits under a second ID that includes it. Another call finds such a commit through the receipt of the key's current version, and otherwise gets `NoSuchUpload`.

**Safety.** A refusal of the shared ID is permanent, so all tries of one call reach the same second ID. A call is answered with 412 only once that has a refusal, so its delayed try cannot commit.
At most one ID commits, since that closes the upload. The shared ID is that of v0.5.0.

**Cost.** None for a successful completion. A refused one takes another read of an outcome, another listing of its parts and a second log entry.

**Rejected.** The invocation ID in the only ID: gateways of v0.5.0 and repeated calls would not find the commit. A chain of IDs, one for each refusal: each call would read all earlier ones.

**Limits.** A request without an ID equals a retry: `TestKnownIssueCompletionWithoutInvocationIDGetsEarlierRefusal`. A gateway of v0.5.0 knows only the shared ID, so during an upgrade the tries of one call can get both 412 and a commit.

**Test.** `TestNewCompletionIsNotBoundByRefusalOfAnotherCall`.

**Review.** A model that had not written the change checked the argument against the code, and ran it with boto3 and `If-Match`. An aborted upload with equal parts still gets `NoSuchUpload`.
