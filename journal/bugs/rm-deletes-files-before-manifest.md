# A removal deleted the files of a new run before its manifest

The tester of runs, a model, published a run below a prefix that was being removed, and then interrupted the removal. The manifest lacked files.

The second listing was deleted in key order. The removal now skips what was written after its first listing, and fences the manifests above each page.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestDeletePrefixKeepsRunsThatArePublishedMeanwhile`, and `TestRunsSurviveRacingCommands` with the mutant `listing-before-fence`.
