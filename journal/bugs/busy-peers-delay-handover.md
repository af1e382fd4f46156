# Beside busy peers, a lossy metadata server kept its leaderships for 20 s

Found by a reviewer (a model), in a simulation, before the change was released. With a loss of 30% and round trips of 24 ms, the handover took 17 to 22 s instead of about 2 s.

**Cause.** To avoid elections in a saturated cluster, a delay had to last 6 s if a peer had reported over 20 ms. A lossy server's delay is rarely continuous for that long, so it waited for the slow mark, which had been extended from 8 to 16 s.

**Fix.** Both thresholds are again independent of the peers' load. The cost is [more elections under saturation](../overload-state.md#leaderships-under-load).

**Tests.** `TestLossyServerHandsOverBesideBusyPeers`, and the cases with busy peers in `TestDegradationNeedsHealthyPeersAndBacksOff` and `TestOnlyPersistentOutlierIsMarkedSlow`.
