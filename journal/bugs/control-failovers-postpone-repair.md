# Control failovers postponed repair

Found by the tester of the known issues, a model.

**Symptom.** With a `repair_delay` of 20 s and a restart of the control leader every 15 s, 74 of 100 stripes were still degraded 100 s after a storage server had died.

**Cause.** Each leader counted every silence from its election.

**Fix.** From revision 3, the leader records in `outage_ms` how long it has observed each outage of a node or disk: 4, 8, 16 and 32 s into its term, and then every 32 s. Its successor subtracts that from `repair_delay`, but observes at least 4 s itself. A heartbeat clears the record; a storage server must also have answered a probe.

A start time in the map was rejected. A clock jump, or a power failure of the whole cluster, would then mark every server lost that had just been down.

**Safety.** The state `lost` is reversible and only starts copies. The timers that drain a replaced disk or release a returned one still count from the election. Nothing is recorded while most storage servers are silent.

**Cost.** One map epoch every 32 s while an outage is shorter than `repair_delay`. An election forgets at most half of the previous term, and at most 32 s; a term under 4 s counts nothing.

**Tests.** `TestSilenceAccumulatesAcrossElections`, `TestDiskOutageAccumulatesAcrossElections`, `TestOnlyAnsweredProbeEndsRecordedOutage`. `TestElectedOrResumedLeaderGrantsGracePeriod` required the restart of the count; it now requires its continuation, to the second.
