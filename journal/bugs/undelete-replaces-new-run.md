# `undelete --recursive` replaced a run that was published meanwhile

Found by the tester of data protection, a model. Both commands succeeded, and the earlier run was current.

**Cause.** The manifest was selected in the first listing, but replaced whatever the second listing showed as current.

**Fix.** No plan replaces a run's current manifest. Only `--version-id` deletes one, on the condition of the version that it saw at its start.
The [fence](../run-fence.md) protects the new run's files. A deleted manifest is also looked up again when its run's turn comes, so a run that was
published by then counts as current. After a later publish, keys that only the earlier run has may still return beside the new run's files.

**Cost.** One lookup for each deleted run.

**Test.** `TestUndeletePrefixKeepsRunThatIsPublishedMeanwhile`.
