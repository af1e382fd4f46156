# A new lifecycle rule deleted the files of a successful `publish`

The tester of protection, a model, added a rule while `publish` adopted old files. It succeeded, and most of the files were gone.

`publish` rewrote only the files that were nearly due under the rules that it knew. A pass now keeps the files below an open intent, and a
renewal fails the deletes that it has prepared earlier.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestUnfinishedPublishKeepsItsFilesFromExpiry`, and `TestRunsSurviveRacingCommands` with the mutant `intent-keeps-run`.
