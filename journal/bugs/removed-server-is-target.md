# `recover` panicked if a drained metadata server still ran

The tester of backup and recovery, a model, drained a metadata server, left it running, and emptied the others. `recover` chose it as the target, and
dereferenced nil. If it chose another, each survey waited 30 s for that server to register.

**Cause.** The survey counted every server that answered, whatever its state in the map.

**Fix.** The survey takes a removed server's map, and otherwise ignores it. If it has joined an empty cluster it is reset, but is no target. This costs nothing.

**Test.** `TestRecoveryIgnoresADrainedServerThatStillRuns`.
