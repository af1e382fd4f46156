# A second slow metadata server kept its leaderships for 4 minutes

Found by a reviewer (a model), before the change was released. Up to seven servers share one slow mark.

**Cause.** A mark whose delay ends at once is kept for 4 min, since the server's own load may have been the cause. That assumption outranked another server's measured delay.

**Fix.** While a slow server waits, one such mark ends after its ordinary recovery period: 30 s, doubled with each recurrence. The doubling bounds how often two weak servers exchange it.

**Test.** The case "a second slow server" of `TestOnlyPersistentOutlierIsMarkedSlow`.

A reviewer (a model) has read the fix, and found no fault.
