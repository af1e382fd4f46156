# An outage of the witnesses reclaimed versions that were in use

A tester (a model) stopped four of eight storage servers for longer than `read_lease`. They returned with all their data, but a running `get` of a replaced version failed with "read lease expired", and a retained version had expired.

**Cause.** Without the generation lease a leader refuses every lookup, renewal and undelete. With all voters up, its ticks still committed, so shard time passed while no reader could renew.

**Fix.** A leader proposes ticks only while it has the lease.

**Safety.** Fewer ticks only slow shard time, and every timer needs only that it is never fast. The first tick after the outage claims at most 1 s, or 8 s on an idle shard, as after the loss of a quorum.
A lease that returns lasts for about 4 s or more, in which readers renew. Nothing is reclaimed in such an outage anyway, since deletes need the witnesses too.

**Cost.** Two clock readings for each led shard and tick.

**Tests.** `TestWitnessOutageExpiresNoLease`. `TestGenerationWithAllVotersDeletesNothingWithoutTheWitnesses` relied on those ticks to reach the deletion guard. It gained a second case, in which the garbage expires before the lease does, and which detects the guard's mutant.

**Review.** A model that had not written the change read it, and found no defect. The changed test still detects both mutants of the deletion guard.
