# A stalled S3 store hung the command

Found by a tester (a model). The gateway was paused during a part.

**Cause.** Only the dial and the wait for a reply's headers had a timeout.

**Fix.** Each write of a request and each read of a reply has the same one, so a slow transfer continues for as long as it advances.

**Test.** `TestStalledS3StoreIsAnOutage`. [The design](../mirror.md) has the safety argument and the cost.
