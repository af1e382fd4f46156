# `MakeImmutable` reported an existing key as absent

Found by the tester of the Go package, a model. For a replaced version, `Error.CurrentVersion` was 0.

**Cause.** Only errors with a write outcome set that field.

**Fix.** It comes from the lookup. A refusal by the shard costs one more lookup.

**Test.** `TestMakeImmutableRefusesReplacedVersion`.
