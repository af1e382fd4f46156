# The generation lease refuses reads within the boundary of P1

Found by the tester of backup and recovery, a model. v0.3.0 does not have it.

**Symptom.** One metadata server and m storage servers are down, and with those that were lost earlier, most storage servers are silent. `get`, `stat` and `ls` exit with 6.

**Cause.** The [lease](healed-partition-serves-old-generation.md) needs all metadata servers or half of the storage servers.

**Why it stayed in v0.4.0.** With 4+2 on 11 servers, the silent ones are a quorum for `recover`, so the servers that remain cannot tell this outage from a partition with a recovery behind it.
Without the lease, that case loses acknowledged puts, which is worse.

**Rejected.** Renewing with half of all witnesses would cover 1+2 on three servers, and hardly any larger cluster. It is unsafe as long as a recovery counts a replacement
at another address under the name of a server that still runs.

**Closed in v0.5.0.** The lease needs only a quorum of the [witness group](../witness-group.md), whose dead members are replaced: `TestClusterServesWhileMostStorageServersAndAMetadataServerAreDown`.
