# One failed link kept aborted space, and stopped repairs

Found by a tester (a model). With the link between one metadata server and one storage server down, that storage server kept the parts of aborted uploads for as long as the fault lasted. `status` said healthy.

**Cause.** A leader sent its deletes only directly, and skipped a server that did not answer. Rebuilds, rewrites and checks did the same, so a stripe whose only valid target was that server stayed degraded.

**Fix.** All of them take their address from `Router.SelectStorageAddress`. After 10 s without an answer from a server that the map lists as up, it opens a [tunnel](../tunnels.md) through a random metadata server, tries another if that fails, and returns the tunnel once its handshake has ended. Letting the disk pull its deletes would have left the repairs broken, and needed a second path for deletes.

**Safety.** A tunnel is one more network path: the handshake, the genesis ID and the node credential are checked end to end. A delete still carries its map epoch, and follows the same generation check. A forwarder can delay a request, as the network can, and a queued fragment is dead for good. Only a node gets a tunnel to a storage server.

**Cost.** None without a fault, whatever the number of clients or shards. A dead server is marked down before the 10 s end. While the control group is down it is not, and each metadata server then tries at most one tunnel a second for each dead server with queued work.

**Tests.** `TestDeletesReachStorageServerWithoutLinkToTheLeader`, `TestRepairReachesStorageServerWithoutLinkToTheLeader`, `TestOnlyNodesGetTunnelsToStorageServers`.

A reviewer (a model) has read the fix, and found no defect. Packs were also rewritten across a failed link between two of six storage servers.
