# The manual's advice failed for an `IdempotencyKey`

Found by the tester of the Go package, a model. After an unknown outcome, `Resolve` refused `Error.WriteID`.

**Cause.** An ID that is derived from a key has no issue time, without which the shard cannot tell an expired outcome from none. The refusal is right, and the manual omitted `ResolveIdentity`.

**Fix.** The manual names it. No code changed, so there is no new test.
