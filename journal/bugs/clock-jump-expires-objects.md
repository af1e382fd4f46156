# Wrong clocks expired new objects for good

**Found by** the tester of clocks and procedures, a model. Under a rule of 30 days, new objects were deleted in three cases: two of 11 machines
booted first with clocks a year ahead; all clocks jumped ahead for 10 s; all clocks were behind during a write, and were then corrected.

**Cause.** A pass compared two wall-clock times, that of the write and its own. A vote makes a wrong time rarer, but cannot exclude it.
Noncurrent versions, delete markers and uploads had the same fault. Retention did not: it has always used shard time.

**Fix.** From revision 3, a version and an upload record the shard time of their creation; a retained row already did. Each removal of a pass
carries its rule's age, and the shard refuses it unless that much shard time has passed. The wall clock only selects the candidates.

**Safety.** Shard time never runs faster than real time, and only the first tick after a stamp can claim time from before it, which a margin of one
tick covers. A recovery takes the stamps and the shard time from one copy. A refusal changes nothing, and a refused manifest keeps its run. If a
late duplicate arrives once the age is reached, it is an ordinary late delete, with the same conditions. A leader whose map is below revision 3
refuses the command, so no shard ignores the age.

**Rows of earlier releases** have no stamp. The first confirmed tick at revision 3 records one pair of shard time and wall-clock time, by the lowest
clock of the last one or two periods of `write_id_retention`. A row's age is its wall-clock age at that tick, plus the shard time since. So it expires on
schedule, and no later jump affects it. A time that was already wrong when an earlier release stored it cannot be detected.

**Cost.** Up to 8 bytes per version. An outage of a shard delays its expiries, and so does the commit time of each tick, which shard time omits.
`x-amz-expiration` is therefore the earliest time. While clocks are ahead, each pass logs refused deletes.

**Rejected.** A majority of all machines for the cluster's time would fix only the first case, and leave a cluster without a time while half of it is
down. Counting the ages of earlier rows from the upgrade would suspend every rule for its whole age.

**Tests.** `TestJumpOfAllClocksExpiresNothingEarly`, `TestUnstampedVersionKeepsItsAgeAndIgnoresLaterJumps`. The tests that ran a pass early by
giving it a clock that is ahead now give it lower ages instead.
