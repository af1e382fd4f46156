# Publishers of different directories at one path left a write-once prefix unusable

Found by the tester of the command line, a model. Two containers with one host name mounted different directories at one path, and published them to one prefix.
Both exited with 4, as did every repetition.

**Cause.** The source of [the claim](racing-publishers-block-prefix.md) was a hash of the host name and the path, so they shared it.

**Fix.** The hash includes the directory's device and inode numbers. The inode number alone is equal for the roots of two volumes.

**Safety.** The claim only refuses an `OpenIntent`. No condition of a commit changes.

**Cost.** If the directory was recreated, or its device number has changed with a new mount, a repeated publish waits for up to `stage_timeout`.

**Limits.** Cloned machines with equal names, paths and numbers still shared a claim. [A later design](../publish-claims.md) replaced this hash with one of the files' states, which separates them.

**Test.** `TestPublishersOfDifferentDirectoriesAtOnePathShareNoClaim` fails without the fix.
