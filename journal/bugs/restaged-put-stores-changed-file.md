# A restaged `Put` stored a file that had changed

Found by the tester of the Go package, a model. The first attempt expired, and the file was truncated meanwhile. `Put` stored 0 of 100,000 bytes.

**Cause.** Each attempt took a new initial state of an `*os.File`.

**Fix.** The state is taken once, as in `PutFile`. That costs nothing.

**Test.** `TestRestagedPutRefusesChangedFile`.
