# A sole voter answered reads after a copy of it had committed

Found by a model tester, in 2 of 2 runs with `replica_count = 1`. The server was paused for under 5 s. A copy of its directory started and acknowledged a put.
The original resumed, and returned the previous version.

**Cause.** A sole voter confirmed its own reads. It noticed the copy only at its next record of its sync count, every 2 s.

| Option | Verdict |
|---|---|
| A restarted sole voter waits until the generation lease has ended | Every restart would take 5 s more, and the rule would rest on clocks. |
| The witnesses confirm its reads, as they do its commits | Chosen. |

**Safety.** A copy fences the earlier start numbers on a quorum before it commits. A read that arrives after that commit joins a later request, whose quorum
intersects the fence's. So the request is refused, and the original stays unverified until its verification finds the higher count.

**Cost.** One round trip to the witnesses for each batch of reads, only while a group has one voter. At 1,000 servers with one down no group has, except for a moment after `recover`.

**Test.** `TestSoleVoterServesNoReadAfterItsCopyHasRun`.

## Related limits that keep their entries

- *Old copies of two witnesses during `recover`.* Requiring every witness to answer would raise the number of old copies that it takes, but not end the case. After the loss
  of a site some witness is always down, so each such recovery would need `--accept-unverified-writes`, which skips the check altogether.
- *A hypervisor's pause during `recover`.* The rule above would cover it if it applied to every group. Each read of the cluster would then pass through the same eight storage servers:
  by calculation 64,000 requests a second on each, for 32 metadata servers with a round every 0.5 ms. Their slowest quorum would be in every get's latency.

**Review.** A model that had not written the code read it against the safety argument, and found no defect.
