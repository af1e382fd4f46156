# A cancelled `GetFile` or `PutFile` opened its FIFO later

Found by the tester of the Go package, a model. After a call had timed out, the FIFO's next consumer read an empty stream, or its next producer's output was discarded.

**Cause.** A goroutine stayed in open(2), paired with that peer, and closed the file.

**Fix.** On Linux, the open is non-blocking. A reader waits for a poll event, and a writer repeats the open every 10 ms, which is the cost. macOS keeps the old behaviour: its poll of a FIFO could not be tested.

**Rejected.** Opening the other end releases the blocked open, but also that of any other reader, which would see an empty stream.

**Test.** `TestCancelledOpenLeavesFIFOToTheNextCall`.
