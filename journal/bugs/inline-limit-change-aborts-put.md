# Lowering `inline_limit` failed valid puts

- **Found by** the testers of recorded histories and of operations, both models.
- **Symptom.** A put that was in progress failed as invalid, and its write ID was aborted.
- **Cause.** The client chooses by the limit at the start of the put, and the leader checked against the present one.
- **Fix.** The leader accepts inline data up to the format's limit, 16 KiB.
- **Cost.** `inline_limit` binds only clients that follow it. Two tests in `test/metadata/propose_test.go` expected the refusal;
  one now checks the format's limit instead, and the other no longer checks it.
- **Test.** `TestPutCommitsAfterInlineLimitWasLowered`.
