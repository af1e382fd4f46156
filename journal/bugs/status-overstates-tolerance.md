# Status overstated the tolerance, and missed a failing record of reads

Found by reviews, which models made.

**A lost change of the coding.** The control group was recovered from a copy with 4+2, while the shards had 4+1 stripes. Until their scans ended, `status` and maintenance allowed two losses.
No surviving record bounds a lost coding. So a recovery now sets `may_omit_codings`, under which both assume one parity fragment, the minimum. The next complete census clears it.
Each later recovery of a shard sets it again, since an older copy can hold stripes that the census did not see.

Lowering `bounds.min_parity_count` to 1 was rejected. It also limits the hideable disks of a new stripe, which could refuse puts just after a restore, and it would admit 4+1 stripes during a grace period.

*Safety.* Only the report and the check of a maintenance read the flag, and it only lowers their bound. No commit, deletion or repair depends on it.
A recovered map from before revision 4 cannot have the flag, and starts no census.

**The joint configuration from three to five voters.** The leader reported five healthy voters, but the group still needed two of the first three. Its report now lists the outgoing voters, and `status` counts their quorum too.
The change of `replica_count` also lasts until no report is joint, so a maintenance cannot start within it. The list is empty at all other times.

**The record of reads.** Only a metric showed that a server refused the reads of audited buckets. Its heartbeat now has that bit.

Tests: `TestRecoveryThatLosesACodingChangeOverstatesNoTolerance`, `TestJointConfigurationToleratesWhatTheOutgoingVotersDo`, `TestReadsContinueWhileOneServersLogFails`.

A reviewer (a model) made the logs of one and then two of three real servers unwritable. `status` named each, and `--wait` failed until their repair. With two, reads failed although the verdict was `degraded`, which is a [known issue](../../docs/known-issues.md#audit-logs-that-fail-on-several-servers).
It only read the code of `may_omit_codings`, and did not check the joint configuration.
