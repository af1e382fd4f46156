# Idle clients crashed all metadata servers at the descriptor limit

Found by the tester of the metadata service, a model.

**Symptom.** With 1,100 clients and a limit of 1,024 descriptors, all three servers exited at their next log segment.

**Cause.** No limit on connections or cached files depended on `RLIMIT_NOFILE`. On a storage server, the same error in an
index takes the disk offline.

**Fix.** A node [divides its limit](../../docs/operations/deploy.md#file-descriptors) among clients, handshakes, the HTTP port and
its file caches. The Raft log kept one reader for each segment that a lagging replica had needed; it now keeps 32. Since the
limit on clients can now be low, it has the gateway's reserve for keys that hold little. Connections of nodes have no share:
refusing them would split the cluster, and its size bounds them.

**Safety.** Closing a reader of the log changes no data. Only the log's owner reads, and it opens a live segment again by its name.

**Cost.** Below about 74,000 descriptors, a server refuses clients at half of its limit, and below 65,536 it may cache fewer
files. With fewer slots for handshakes, a slow handshake is displaced by fewer new connections.

**Tests.** `TestClientsHoldAtMostHalfOfDescriptors`, `TestConnectionsWithoutCredentialsHoldShareOfDescriptors`,
`TestOneKeyCannotTakeEveryConnection`, `TestOpenReadersAreBounded`, `TestMaxCachedFileCountBoundsOpenSegments`.
