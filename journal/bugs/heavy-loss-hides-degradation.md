# A metadata server that lost half of its packets never became degraded

Found by a reviewer (a model), in a simulation. At a loss of 50%, the server lost its groups only by elections, after up to 8 s. At 30% beside busy peers, 5 of 66 handovers took 8 s or more.

**Cause.** The persistent delay needed four late slots within 2 s. Heavy loss stalls a link for seconds, and a slot without a probe counted as prompt. So the worse the link, the better it looked.

**Fix.** The delay is taken from the last ten slots that have a probe, and the empty slots of a long stall count as one more. One pause still fills three at most.

**Safety.** The flag still only [selects leaders and delays](../gray-failures.md#safety). It costs ten values for each Raft peer, and nothing for clients or shards.

**Tests.** `TestLossyServerHandsOverBesideBusyPeers` needed one prompt handover in 30 trials, which would not notice a lost detection in the other 29. It now needs a degradation and a handover in each of 18 trials, and a median below 4 s at both rates. Also `TestPersistentDelayNeedsTwoStalls`.

One of three equally lossy servers becomes degraded in about 1 of 300 runs of `TestOnlyPersistentOutlierIsDegraded`: in 3 of 800 before this change, and 1 of 390 after it.

**Review.** A reviewer (a model) found no fault in the fix, and traced that failure. For a second after the loss begins, the link between two servers has at most one late slot by chance, so they report no delay.
The third then sees exactly what a single lossy server sees, and a detector that waited for certainty would miss the prompt handover. The effect is a handover for 15 s.
So one random trial was a wrong test. `TestEqualPacketLossRarelyDegradesServer` replaces it, and allows 4 degradations in 40 trials. It notices a rate of 20% in 92% of its runs, where the single trial did in 20%.

Another model has read the replacement. It notices a rate above about 5% more often than the single trial did, and a lower one less often; see [the loosened tests](../loosened-tests.md#still-weaker).
