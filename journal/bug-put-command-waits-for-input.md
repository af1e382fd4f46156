# `PutCommand` outlasted its context on a stalled input

Found by the tester of the Go package, a model. With a `Stdin` that was no `*os.File`, the call did not return.

**Cause.** `Cmd.Wait` waits for its read of such an input, even after `WaitDelay`.

**Fix.** The input is relayed through an `io.Pipe`, which passes on its errors and is closed when the command stops. That costs one copy.

**Test.** `TestPutCommandEndsWhileTheCommandIsSilent`.
