# A suspended metadata server kept its generation lease

Suspected by a model from the code. The test simulates the clocks after a suspension; no machine was suspended.

**Cause.** The [generation lease](healed-partition-serves-old-generation.md) counted on the monotonic clock, which stops during a suspension. A majority that was
suspended during `recover` could serve old versions, and acknowledge puts that are lost, for the rest of its lease.

**Fix.** The lease's age is the higher of those on the monotonic clock and on the machine's wall clock, which the kernel advances when it resumes.

**Safety.** The wall clock only adds refusals, and one poll ends them.

**Cost.** One more clock reading per request. After a forward step of over 4 s, a server refuses requests until its next poll, for up to 1 s. Clients retry them.

**Limit.** A hypervisor can pause all of a guest's clocks. `TestKnownIssuePausedClocksKeepGenerationLease` shows the result, and [the review of the known issues](../known-issues.md#a-pause-of-all-clocks) has the options.

**Test.** `TestGenerationLeaseEndsDuringSuspension`.

## Other uses of the monotonic clock, from reading the code

| Use | Effect of a suspension |
|---|---|
| Leadership | None. There is no leader lease: a quorum confirms each read. |
| Read leases, timeouts and retention on a shard | They end later. |
| A reader's lease renewal | It comes late, so the read can fail. Fragments never change, and are verified. |
| [Proposal deadlines](slow-link-put-replaces-later-put.md) | A leader that is not deposed meanwhile can accept a late write. That violates their documented assumption. |
| [The age of a watch](skip-existing-omits-later-run.md) | `SkipExisting` skips the commits of a suspension inside the call of `Watch`. |
