# The generation lease refuses reads within the boundary of P1 (open)

Found by the tester of backup and recovery, a model. v0.3.0 does not have it.

**Symptom.** One metadata server and m storage servers are down, and with those that were lost earlier, most storage servers are silent. `get`, `stat` and `ls` exit with 6.

**Cause.** The [lease](healed-partition-serves-old-generation.md) needs all metadata servers or half of the storage servers.

**Why it stays.** With 4+2 on 11 servers, the silent ones are a quorum for `recover`, so the servers that remain cannot tell this outage from a partition with a recovery behind it.
Without the lease, that case loses acknowledged puts, which is worse.

**Rejected.** Renewing with half of all witnesses would cover 1+2 on three servers, and hardly any larger cluster. It is unsafe as long as a recovery counts a replacement
at another address under the name of a server that still runs.

**Test.** `procedures/lease_refuses_reads` in `test/known` is expected to fail.

**Narrowed in v0.5.0.** The lease needs only a quorum of the [witness group](../witness-group.md), whose dead members are replaced within seconds, so servers that were lost earlier no longer count
(`TestGetSurvivesMFailuresAfterEarlierLosses`). The scenario still fails, because it stops 7 of 11 servers within a second. It now fails with all metadata servers up too.

[The limits of the witnesses](../witness-limits.md) shows why no design avoids that with a metadata server down.
