# `verify --include` succeeded beside an unreadable directory

Found by the tester of the command line, a model. `verify --include '*.bam'` succeeded although it could not read a directory with an unpublished `reads.bam`.

**Cause.** A problem of the scan was dropped unless a glob matched the directory or a parent.

**Fix.** The problem of a directory also counts if a glob could match a path below it.

**Cost.** With a glob without `/`, every unreadable directory needs an `--exclude`.

**Test.** `TestVerifyReportsUnreadableDirectoryThatMayHoldIncludedFile` fails without the fix.
