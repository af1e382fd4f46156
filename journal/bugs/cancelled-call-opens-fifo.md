# A cancelled `GetFile` or `PutFile` opened its FIFO later

Found by the tester of the Go package, a model. After a call had timed out, the FIFO's next consumer read an empty stream, or its next producer's output was discarded.

**Cause.** A goroutine stayed in open(2), paired with that peer, and closed the file.

**Fix.** On Linux, a reader opens without blocking and waits for a poll event. A cancelled writer is released by opening the read end.

**Cost and limits.** That also releases any other waiting writer of the FIFO. The old behaviour remains for a writer without read permission,
and for a reader on macOS, whose poll of a FIFO could not be tested.

**Failed first.** The writer polled with `O_NONBLOCK`, so it did not count as a writer while it waited. The tester of that fix showed that gzip then
compressed an empty stream.

**Tests.** `TestCancelledOpenLeavesFIFOToTheNextCall`, `TestWaitingWriterKeepsNonBlockingReaderFromEOF`.
