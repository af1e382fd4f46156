# `GetTo` panicked if its writer returned -1

Found by the tester of the Go package, a model. A thin wrapper of `syscall.Write` does that on a full disk.

**Cause.** The count was used as an index.

**Fix.** A count outside the buffer is taken as 0, with an error.

**Test.** `TestWriteToRefusesInvalidCount`.
