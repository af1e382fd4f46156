# Removals of other directories made `publish` fail

**Found by** the tester of [the run fence](../run-fence.md), a model; it was never released. A loop of `rm --recursive project/scratch/N` made a
`publish` to `project` exit with 6, although that run has no `scratch`.

**Cause.** A fence aborted the intent of every enclosing directory, whatever the run was going to list.

**Fix.** `OpenIntent` carries the hashes of the directories that hold the run's files, and a fence names the subdirectory that its sender removes.
The shard ignores an intent that has no file there. `undelete --recursive` does the same in both roles.

**Safety.** The row holds the union over all committers that have joined it, and a collision or an overflow only enlarges the set. So if a fence leaves
the intent open, none of them lists a key below the subdirectory. A committer that joins later renews its files after the fence, as for a new intent.

**Cost.** 4 bytes per directory in each `OpenIntent`, and 64 KiB at most. Beyond 16,384 directories the deeper levels are omitted, and a removal there
aborts the intent as before. **Rejected:** more tries, which a steady loop defeats; recording the removed prefixes for the committer to check, whose
commit would race with the next fence.

**Tests.** `TestRemovalOfAnUnlistedDirectoryDoesNotInterruptPublish`, `TestFenceConcernsTheDirectoriesOfEveryCommitter`, and the mutant `intent-directories`.
