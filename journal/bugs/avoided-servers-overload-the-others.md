# Clients avoided healthy servers, and overloaded the others

`TestFailoverUnderOpenLoopFailsNoOperation` exceeded its 1 s in about one run of 300, in simulated time.

**How it showed.** A copy of the test counted each storage server's packets. In the slow runs, one to three of eight healthy servers got almost none from any client, for seconds. At 75% of the capacity, the others could not carry the load, and puts waited up to 0.9 s for admission.

**Cause.** A random queue made a server three times as slow as the median, for a moment and for all clients at once. An avoided server yields no samples, so it stayed slow for some hundred operations, although the median had meanwhile risen far above its own latency.

**Fix.** A server's slowness falls by as much as the median has risen since its last sample. A median below 5 ms for writes, or 1.5 ms for reads, changes nothing. A server that is still slower is marked again by its next requests.

| The slowest put of a run, ms | Runs | Median | Highest |
|---|---|---|---|
| Before | 360 | 690 | 924; the test itself had 1,000 in another run |
| At most one, or two, unanswered count requests for each witness | 280; 280 | 680; 680 | 1,067; 939 |
| A pause of 5 ms after the witnesses have the votes, so that the next request covers the first entry | 560 | 655 | 1,087 |
| **This fix** | 720 | 680 | 897 |
| This fix and that pause | 720 | 640 | 820 |

The runs used the race detector's random scheduling without its checks, through an overlay of the runtime. The first two ideas [blamed the witnesses](../raft-failover.md#announcing-at-the-election), and were not kept: they did not end the tail, and they change Raft's host.

**Not shown.** `TestOverloadIsRefusedAndEndsPromptly` once had a put of 469 ms, 2 s after its overload. This cause would explain that, if most servers were still avoided. It did not recur in 1,440 runs of a traced copy before the fix, whose slowest such put took 76 ms.

**Test.** `TestAvoidedServersAreUsedOnceTheOthersAreAsSlow`.

**Review.** A model that had not written the change read it, and found no defect. It did not repeat the measurements.
