# A storage server did not start with a read-only data directory

The tester of histories, a model, aborted the ext4 journal under `data_directory`, which by default holds the disk. After a restart its fragments were not served.

**Cause.** The start synced the directory's parent and opened `LOCK` for writing, and EROFS was fatal.

**Fix.** A storage server [without separate disks](read-only-witness-accepts-rollback.md) logs EROFS and starts. It takes the lock before it first writes a state file, which a remount can make possible.

**Safety.** No state file is written without the lock, and each writable disk has its own. Requests for a durable promise fail, as they did before the restart.
A directory without an intact `witness` still stops the node.

**Cost.** While the directory is read-only, only the listening address stops a second process of the same node.

**Test.** `TestStorageServerStartsWithReadOnlyDataDirectory`.
