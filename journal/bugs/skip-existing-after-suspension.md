# `--skip-existing` omitted a run after a suspension

Suspected by a model from the code, and shown by a tester (a model) that stopped a watcher and its monotonic clock for 6 s, during the start of the watch. A run that was published meanwhile was never reported.

**Cause.** The watch sends [its age](skip-existing-omits-later-run.md), and measured that on the monotonic clock, which stops during a suspension. So the servers placed its start after the run.

**Fix.** The age and the delay of its request are the higher of the monotonic and the wall clock's, as for the [generation lease](suspended-server-keeps-lease.md).

**Cost.** If the wall clock steps forward during the call, the watch starts that much earlier. It then reports some existing objects, or fails with exit code 6. A pause that stops both clocks cannot be detected.

**Test.** `TestSkipExistingCountsASuspensionOfItsMachine`.
