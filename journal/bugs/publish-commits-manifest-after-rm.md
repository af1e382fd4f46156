# `publish` committed a manifest after a removal had deleted its files

The tester of runs, a model, ran `rm --recursive` during the last scan of a `publish`. Both succeeded, and the manifest had no files.

Nothing told the commit of the removal. The removal now aborts the intent that the commit requires, and `publish` uploads the files again.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestRunsSurviveRacingCommands`, with the mutants `intent-abort` and `publish-intent`.
