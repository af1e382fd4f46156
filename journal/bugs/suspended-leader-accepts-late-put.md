# After a suspension, a leader accepted a put past its deadline

Reproduced by a tester (a model), who set back the monotonic clock of a paused process. A put that had got 503 replaced a later, acknowledged put.

**Cause.** A [proposal deadline](slow-link-put-replaces-later-put.md) was a time on the server's monotonic clock, which stops during a suspension.

**Fix.** It is a time on the monotonic clock plus every advance of the machine's wall clock against that. The event loop's last check before the append also reads both clocks.

**Safety.** The new clock never goes back, and never runs slower than the monotonic one, so it only adds refusals. Each refusal has no effect, and carries a new reading for the retry.
A backward step of the wall clock moves the baseline, so that it hides no later suspension.

**Rejected.** `CLOCK_BOOTTIME` exists only on Linux, is outside the tests' simulated time, and misses a hypervisor's pause after which only the wall clock is corrected.

**Cost.** One uncontended lock for each request with a deadline. A forward step of the wall clock makes the writes in flight take one more round trip.

**Limit.** As for the [generation lease](suspended-server-keeps-lease.md), a pause of both clocks is invisible.

**Test.** `TestProposalDeadlinePassesDuringSuspension`.

**Review.** A model that had not written the change checked the argument against the code, and found no flaw.

`TestKnownIssuePauseOfAllClocksExtendsProposalDeadline` shows the limit on the server's check alone. No local rule can end it, for the same reason as for the lease. A confirmation by the sender would take another round trip, and was not tried.
