# A pass deleted the files of a restored run

The tester of protection, a model, undeleted a run during its expiry. The command succeeded, and the pass then deleted a page of its files.

`undelete` left current files untouched, so the conditions of the deletes still held. It now renews every file under an intent, and restores those that
were deleted meanwhile.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRunsSurviveRacingCommands`, with the mutants `undelete-renewal` and `unchanged-renewal`.
