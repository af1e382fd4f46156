# A failback wrote a manifest beside unreadable files

Found by a tester (a model). A restore had left the files of a removed run without fragments. With `--share`, the process of the manifest committed it before the others had rewritten those files, so a trigger started on a run that `verify` refused.

**Cause.** A run's files were accepted by their recorded checksums. Only the comparison of a file's own key read it.

**Fix.** `compareFiles` reads the first byte of each file that predates a recovery of the target, and counts an unreadable one as missing.

**Cost.** One small read for each such file, and only when a manifest is to be written.

**Test.** `TestFailbackWritesNoManifestBesideReclaimedFiles`.

A reviewer (a model) has read the fix, and made its reads [share their timeout](failback-waits-for-each-unreadable-object.md).
