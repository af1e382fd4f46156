# A restore stopped at the quarantined store of an empty cluster

Found by a reviewer (a model), in 3 of 12 restores on a machine with a slow disk. `recover` refused with "a quarantined store may have later commits than every intact copy", also when it was repeated,
and advised `--discard-damaged-replicas`. No commit was at stake.

**Cause.** The empty replacement servers formed a new cluster while `recover` assigned the control group to one of their stores. That store was then quarantined for its genesis, and the map listed a replica on it.

**Fix.** A quarantined store whose record names another genesis has run no replica of this cluster, so the plan ignores it. A server also reports the genesis of a store that had not enrolled yet.
An unknown genesis still causes the refusal.

**Test.** `TestQuarantinedStoreOfAnotherGenesisHasNoReplica`.
