# A copy's retry got another refusal than its first try

Found by the tester of the S3 gateway, a model. A copy got 404, the response was lost, the source appeared, and the retry got
`400 InvalidRequest`.

**Cause.** The abort that fences a refused copy did not record the refusal.

**Fix.** The abort has a receipt with the refusal's code and status, which a retry returns.

**Cost.** Revision 3, and the method `ResolveWithReceipt`.

**Tests.** `TestRetriedCopyReturnsFirstRefusal`, `TestReceiptOfAbortIsRecordedFromRevision3`.
