# An interrupted `undelete --recursive` restored manifests after a removal

The tester of protection, a model, delayed the writes of an `undelete --recursive`, interrupted it, and removed the prefix. Manifests then appeared
without their files.

Their only condition was that the key is absent. Each now also requires an intent, which the removal aborts.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRunsSurviveRacingCommands`, with the mutant `undelete-intent`.
