# `publish` advised deleting the files of another run

The tester of runs, a model, published into a directory of a published run. The printed `rm` commands destroyed that run.

`publish` looked for a manifest only at its own prefix. It now reads the manifest of each directory above a conflicting key, and advises a new prefix if
one lists the key or may not be read. That costs a lookup per directory, only after a conflict.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestPublishAdvisesNoDeleteOfAnotherRunsFile` and `TestNarrowGrantBreaksNoRun`.
