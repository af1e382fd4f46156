# A replaced generation served after a partition healed

The tester of clocks and procedures, a model, cut off two metadata servers, recovered the third, and healed the partition. For seconds, new clients read old
versions, and acknowledged puts were lost.

**Cause.** The old majority served until its next poll of a witness, and a client without a map cannot tell the generations apart.

**Fix.** A metadata server admits client requests only under a lease of 5 s plus 5 ms per storage server. A poll renews it if all other metadata servers or
half of the storage servers answer, and the server has applied every recovery in their maps. If a metadata server is silent, `recover` waits for 110% of the lease
between the fence and the activation.

**Safety argument.** The wait starts once a majority of the storage servers and every metadata server that answers have the map. A poll that starts later reaches
one of them, so it renews nothing until the replicas are fenced. The lease counts from the start of its poll, so an earlier one ends before the activation. The lease only
adds refusals, and outside a recovery no answer depends on it. [Recovery](../../docs/internals/recovery.md#why-it-is-safe) lists what it does not cover.

**Cost.** One request a second between each pair of metadata servers. Nothing is served while a metadata server and more than half of the storage servers are silent.
`recover` waits once for the control group and once for the shards.

**What failed.** The first lease counted all node IDs. Each recovery of the control group skips 256, so it grew to over a minute in `TestInterruptedRestoreIsRepeatable`.

**Tests.** `TestReplacedGenerationAnswersNoClient`, `TestMetadataServersServeWithEitherAllPeersOrHalfOfTheStorageServers`. Two tests of isolated majorities
deleted objects there after the recovery, which is now refused. They send those deletes between the partition and the recovery.
