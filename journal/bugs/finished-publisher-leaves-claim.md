# A publisher that succeeded left its claim

Found by the tester of the client's fixes, a model. In a write-once bucket, after concurrent publishers of one directory, a publisher of the enclosing prefix
waited for `stage_timeout` in 24 of 80 rounds. No release has claims.

**Cause.** A publisher opened its intent after another had committed. Its own commit was refused, and only a successful one closes the intent.

**Fix.** It then removes [its holder ID](nested-publishers-wait-for-stage-timeout.md), which costs one log entry. That can only abort an intent that no other try holds.

**Test.** `TestPublisherThatConfirmsAnotherManifestLeavesNoClaim`.
