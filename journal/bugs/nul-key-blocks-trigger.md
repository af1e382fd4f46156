# One key with a NUL blocked a trigger

Found by a tester (a model). A key with a create grant copied a run through S3 to a prefix with `%00`. `watch --exec` then delivered no later run.

**Cause.** No environment variable can hold a NUL, so the command never started, and the dispatcher repeated the try without limit.

**Fix.** That one error skips the run, with an error in the log. An escaped key was rejected: it could name another run, and no argument of `download` can hold the real one.

**Test.** `TestKeyWithNULBlocksNoLaterRun`.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.
