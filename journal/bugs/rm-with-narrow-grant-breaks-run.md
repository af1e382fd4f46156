# A removal with a narrow grant left a manifest without its files

The tester of protection, a model, removed a run with a key that covered one of its directories. The command succeeded, and deleted only that directory.

It took a listing that the grants had filtered for the whole prefix. The listings of `rm --recursive` and `undelete --recursive` now require a grant on all of it.
A removal of just that directory had the same effect with any key, and is now refused while the enclosing manifest lists files in it.

[The run fence](../run-fence.md) has the design, its costs and the rejected options.

Test: `TestNarrowGrantBreaksNoRun` and `TestDeletePrefixRefusesFilesOfAnEnclosingRun`.
