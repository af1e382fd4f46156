# The metadata watchdog refused reads that no other replica could answer

The tester of disks, a model, let leaders read their logs from slow or hung devices for a returning follower. Gets failed after 30 s.
This was a regression of [the watchdog](hung-metadata-disk-holds-requests.md), and was never released.

**Cause.** A blocked event loop made the server refuse reads, which do not need that loop, even if no successor could be elected.

**Fix.** While the loop is blocked, the watchdog probes each group with a read, and resends the pending rounds. A group whose probe is unanswered for 1 s refuses reads with
`NOT_LEADER`. The watchdog closes connections and refuses writes only after such a timeout, or if the server leads no group.

**Safety.** A probe only causes refusals. Each admitted read still needs its own round, and a resent round was started after its reads arrived.
Rounds do not make their sender count as live, so probes delay no election.

**Cost.** After one group's timeout, the server refuses the writes of all groups until its loop ticks. It could commit none before then.

**Test.** `TestHungLogReadFailsNoReadWithoutSuccessor`.
