# `publish` panicked for an empty directory argument

Found by a tester (a model). `publish "$DIR"` with an unset variable printed a stack trace.

**Cause.** `getFullPath` read the name's last byte.

**Fix.** The name is checked with the other arguments.

**Test.** `TestPublishRefusesAnEmptyDirectoryNameAndAnOversizedFile`.

**Review.** A model that had not written the change saw the test fail without the fix.

A second one passed an empty path to eight forms of the commands. None panicked.
