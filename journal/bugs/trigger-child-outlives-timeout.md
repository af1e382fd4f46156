# The children of a trigger outlived `--try-timeout`

A tester (a model) ran a script whose child ignores SIGTERM. The children of three tries then worked on one run at the same time.

**Cause.** The watch sent SIGKILL only if the group's leader was still running after 10 s.

**Fix.** It waits until the process group is empty, and kills what remains after 10 s.

**Test.** `TestStopKillsChildThatOutlivesTheCommand`.

**Review.** A model that had not written the change read it. If the watch is PID 1, nobody reaps an orphan, so the stop should take the whole 10 s; it did not run that.
