# A file could not be replaced where chmod is refused

Found by a tester (a model). A trigger exited at the second save of its cursor, and a second `get` to one file failed.

**Cause.** The replacement was created with mode 0600, and then given the old file's mode.

**Fix.** If that fails and the group needed no change, the replacement is created again with the final mode. Nothing has been written by then. It still fails if the umask excludes that mode.

**Test.** `TestWriteFileKeepsModeOnFileSystemWithoutChmod`.

A reviewer (a model) has read the fix, and found no defect.
