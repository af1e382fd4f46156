# The manifest of an interrupted `publish` committed after the cleanup

The testers of runs and of protection, both models, delayed the commit of a manifest, interrupted `publish`, and removed the prefix. The manifest then
appeared without its files.

Its only condition was that the key is absent. It now also requires the intent that the removal has aborted.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRunsSurviveRacingCommands`, with the mutant `publish-intent`; `TestFenceAbortsIntentForGood`.
