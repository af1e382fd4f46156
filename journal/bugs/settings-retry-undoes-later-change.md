# The retry of a settings change undid a later change

Found by the tester of recorded histories, a model. A change was applied and its reply lost. Another client reverted it, and the first applied it again.

**Cause.** `UpdateSettings` repeated every update that another had overtaken, also after an unanswered try.

**Fix.** After an unanswered try, it returns the refusal with `ErrOutcomeUnknown`.

**Cost.** The operator must check the settings and repeat the command, if a lost reply coincides with another change.

**Test.** `TestUnansweredSettingsUpdateLeavesLaterUpdate`.
