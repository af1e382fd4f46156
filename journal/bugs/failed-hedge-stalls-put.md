# A put waited 5 s for a paused server after its hedge had failed

Reported by a tester, a model. 100 clients made 3 puts a second each on 27 storage servers. When one server was paused and two were killed, some puts took 5.1 s. Either fault alone caused no such delay.

**Cause.** The write to the paused server was hedged to a killed one, which refused the connection. The write still counted as hedged, and its fragment as in flight, so neither another hedge nor a replacement started until its connection timed out.
v0.4.0 has the same rule.

**Fix.** After a failed write, the fragment's latest write in flight may be hedged again. In alternating runs, the longest put after the faults took at most 50 ms in three runs with the fix, and 5.0 s in two without it.

**Cost.** None without a failed hedge. The next one is subject to the budget and to the stripe's limit, and the failed one is not refunded.

**Test.** `TestWriteIsHedgedAgainAfterItsHedgeHasFailed` fails without the fix.

**Review.** A model that had not written the fix read it, and found it safe: only a successful write enters the stripe, and each further hedge passes the placement rule and the budget. It ran nothing, and did not check reads.
