# `sync.Once` around a request hung simulated tests

Found by repeating `TestRunsSurviveRacingCommands`: 3 of 87 runs never ended. Real processes were not affected.

**Cause.** `publish` read the cluster map inside a `sync.Once`, on whose mutex its other goroutines blocked. `testing/synctest` advances no time
while a goroutine blocks on a mutex, so a delayed reply never came. `undelete` and DeleteObjects had the same pattern.

**Fix.** All three use `async.OnceValues`, which blocks on a channel.

**Test.** `TestOnceValuesLetsSimulatedTimeAdvance` hangs with `sync.OnceValues`.
