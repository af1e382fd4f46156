# After an overload of 8 s, a client refuses its normal load for 8 s more

**Open.** Found by a developer (a model), on the simulated cluster at five times its capacity.

**Cause.** The overload is detected after 4.9 s, and the operations of the first 3.1 s are then too old to refuse.

**Attempt.** Detecting a steep growth after 3.7 s cut the recovery to 3 or 4 s in simulation, but made another test fail rarely. [The overload state](../overload-state.md#recovery-from-a-short-overload) has the model and the measurements.

**Test.** `TestKnownIssueShortOverloadDelaysLaterOperations`, which is expected to fail.

A reviewer (a model) found the revert complete: `TestOverloadIsRefusedAndEndsPromptly` passed 200 of 200 runs with the race detector.
