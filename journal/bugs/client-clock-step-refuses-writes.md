# A step of a client's clock made its next writes fail

**Found by** the tester of request histories, a model. For up to 3 s after its clock stepped 2 h ahead or 2 days back, a connected client's writes
failed with `ErrInvalidArgument` or `ErrWriteIDExpired`.

**Cause.** A client kept no sample of the cluster's time while its own clock was right, so only the next map reply revealed a step.

**Fix.** It always keeps the sample, and compares at each reading. A jump against the monotonic clock may also be a suspension of the machine,
after which the wall clock is the right one. So the client fetches the cluster's time before it issues an ID.

**Cost.** One request after each jump. If no metadata server answers, the calls wait for 4 s, once, and then use the same clock as before the jump.

**Test.** `TestWriteDirectlyAfterClockStepUsesClusterTime`.
