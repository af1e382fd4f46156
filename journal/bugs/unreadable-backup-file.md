# One bad sector stopped the backup of every group

- **Found by** the tester of backup and recovery, a model.
- **Symptom.** A read of one snapshot returned `EIO`, as any damage does on btrfs. Each start of `backup` then exited with 1.
- **Cause.** Only wrong bytes and truncation counted as damage. `recover` had the same test, and failed in place of using a survivor.
- **Fix.** `EIO` and `EBADMSG` count too, from a read, an open or a stat of a record file, and from an append to a log, which may read its last block.
  A failed write of the new snapshot or of the manifest still ends the command.
- **Cost.** A transient `EIO` causes a new snapshot, or makes `recover` choose a survivor, which its plan then says.
- **Test.** `TestUnreadableFileIsReplaced`.
