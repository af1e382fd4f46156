# A client refuses its ordinary load for good after one overload

**Open.** Found by a tester (a model), through a gateway. Bursts of 100 puts every 8 s, at 40% of the capacity, had no failure. After 8 s at three times the capacity, 76 to 79 puts of each of the next eight bursts got `SlowDown`.
So did 83% of the puts of 64 fixed callers, for all 64 s that were measured.

**Cause.** While an access key is overloaded, `Limiter.waitForSlotLocked` refuses each wait of 300 ms, and each refusal prolongs that state by 10 s. Nothing checks again whether the queue grows.

**Not tried.** End the state once a window has had idle slots, or on a timer that refusals do not reset, and detect it anew from the queue's growth.
The [queue bound](../../docs/internals/admission.md#the-queue-bound) has had several fixes, so it needs a model first.

**Tests.** `TestKnownIssueBurstsAreRefusedLongAfterAnOverload` and `TestKnownIssueFixedCallersAreRefusedLongAfterAnOverload`, in simulated time, which are expected to fail.
