# One stall of a distant zone concentrated all later stripes

Found by the tester of zones and settings, a model. A proxy delayed one zone's answers by 40 ms, and that zone was paused for 0.8 s. Before the pause, none of a client's 379 stripes was concentrated. After it, the count rose with every put, to 647 in 20 s.

**Cause.** A client that had waited 0.3 s for a zone left it at the hedge delay, and each stripe that ended without its answer renewed that record. A zone that is slower than the hedge delay never got the time to answer.

**Fix.** Only a stripe that has waited the full 0.3 s renews the record. When it is 0.5 s old, one stripe waits again.

**Cost.** While a zone is silent and not yet down in the map, a client delays about one put a second by 0.3 s.

Probes have since [replaced](../zones.md#a-silent-zone) that record and its cost.

**Test.** `TestDistantZoneIsUsedAgainAfterAStall`.
