# A client refuses its ordinary load for good after one overload

Found by a tester (a model), through a gateway. Bursts of 100 puts every 8 s, at 40% of the capacity, had no failure. After 8 s at three times the capacity, 76 to 79 puts of each of the next eight bursts got `SlowDown`.
So did 83% of the puts of 64 fixed callers, for all 64 s that were measured.

**Cause.** While an access key is overloaded, `Limiter.waitForSlotLocked` refuses each wait of 300 ms, and each refusal prolonged that state by 10 s. Nothing checked again whether the queue grows.

A second cause refused fixed callers without any overload. A reader counted in the queue bound only during its first read, so each caller that ended a large object looked like a new one. The stripes of a large put were missing too.

**Fix.** The state [has three phases](../overload-state.md), and ends when the queue has drained or does not grow without refusals. `Limiter.ContinueOperation` counts a caller once while any of its requests runs.

**Tests.** `TestBurstsAreNotRefusedAfterAnOverload`, `TestFixedCallersAreNotRefusedAfterAnOverload`, `TestCallersWithLongOperationsAreNotRefused`, and `TestFixedCallersOfLargeGetsAreNotRefused`, which failed in 2 of 4 runs without the fix.
