# `PutCommand` outlasted its context on a stalled input

Found by the tester of the Go package, a model. With a `Stdin` that was no `*os.File`, the call did not return.

**Cause.** `Cmd.Wait` waits for its read of such an input, even after `WaitDelay`.

**Fix.** Each read runs on its own goroutine, which a failed put abandons. That costs one copy.

**Failed first.** A relay through `io.Pipe` read ahead, and the tester of that fix saw its read outlast a successful put.

**Test.** `TestPutCommandEndsWhileTheCommandIsSilent`.
