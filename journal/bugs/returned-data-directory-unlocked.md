# A data directory that was mounted again stayed unlocked

**Cause.** A storage server renewed its lock only when it found the directory without state files. After a replacement, the first disk returns with them.

**Fix.** The lock follows the path. Before each write of a state file, and once a second, the server compares the file that `LOCK` names with the one that it
holds, and locks the former. If another process holds that, the write fails. An absent `LOCK` changes nothing, since the mount may be missing.

**Cost.** One `stat` a second on each storage server, and one for each state file that it writes.

**Tests.** `TestReturnedDataDirectoryIsLocked`, `TestNoFileIsCreatedInAReplacedDirectoryThatAnotherProcessHasLocked`.
