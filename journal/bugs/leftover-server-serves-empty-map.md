# A server that missed `recover` answered "bucket not found"

Found by the tester of recovery, a model. One server of an empty cluster was down while `recover` dissolved that cluster. After its start,
about half of all new clients reported saved objects as missing, and a repeated `recover` changed nothing.

**Cause.** The server took the restored servers for its witnesses, and served its cached map. A client with that map then counted a
refresh from the restored control group as successful, although it ignored the reply. `recover` stopped as soon as no group was lost.

**Fix.** [Connections compare the genesis](gateway-uses-empty-cluster.md), so a minority of such servers never passes its rollback check,
and serves no map. A server whose map has no disk also stays out if, at its start, a configured peer has a foreign map with disks; that covers
a majority. A refresh that returns a foreign map fails. `recover --backup` dissolves the remainder even if no group is lost.

**Cost.** A restart in a cluster without disks waits up to 1 s for silent peers.

**The remainder.** A majority of the empty cluster that keeps running, or restarts while no restored server answers, still serves its map to new clients.
Its servers cannot distinguish it from a new cluster. But the original storage servers never join it, and a new cluster is of no use without one either.
So a client uses no map that has neither a disk nor a bucket: it waits until its timeout, and then reports the cluster as unavailable. That also keeps
a script from creating its bucket there, which would block the dissolution and collect inline objects.

A periodic search for foreign peers was rejected, since it does not help while the restored servers are down. Refusing in the servers would also cover clients of
v0.4.0, but `status` and `recover` need that map.

**Limit.** A storage server with an empty directory can join the empty cluster, and a client of v0.4.0 can create a bucket in it.
It is then a new cluster in every respect. Refusing it despite a bucket was tried, and blocked the deletion of that bucket, which `recover` requires.

Tests: `TestRemainderOfEmptyClusterServesNoMap`, `TestNewClientGetsNoAnswerFromEmptyCluster`, `TestClientWaitsForTheFirstStorageServer`.

**A client that waited kept the empty cluster's genesis.** It did not use that map, but had installed it, so the restored cluster refused it: `publish --until` retried with "formed twice" for ever.
A client's router now installs no first map that is not in use. Its genesis still changes once, from 0, so [that argument](gateway-uses-empty-cluster.md#safety-argument) holds.
The first version of this fix refreshed without a pause, since the refusal follows a successful call. Test: `TestPublishThatStartsOnAnEmptyClusterContinuesAfterTheRecovery`.

## One empty storage server made the empty cluster usable

Found by a tester (a model). Machines with both roles were reinstalled, so an empty storage server joined. Clients got "bucket not found" for saved data, a job created the bucket again,
a condition won twice, and `recover` then refused to dissolve that cluster.

**Fix.** A cluster without a bucket is in use only once k + m storage servers have joined. A new cluster can store no stripe before that, and `init` requires as many.
**Cost.** Its first `bucket create` waits for them. Tests: `TestEmptyClusterWithReinstalledStorageServersDeniesNoBucket`, and `TestClientWaitsUntilAStripeFits`, which replaces `TestClientWaitsForTheFirstStorageServer`.

**Review.** A model that had not written the change for k + m servers saw both tests fail without it. `TestClientWaitsUntilAStripeFits` is stricter than the test that it replaces, since it also requires the wait.

## k + m empty storage servers

**Fix.** The original nodes and clients keep calling the metadata servers, which refuse their genesis. For 30 s after such a refusal, the leader of a cluster that has never had a bucket confirms no map.
Clients and gateways since v0.4.0 need a confirmed map to report a missing bucket or to create one, so they report the cluster as unavailable. `ListBuckets` no longer falls back to a cached map without a bucket.

**Safety.** It only adds refusals, and none once a bucket exists. The refusal of a genesis precedes the authentication, so any host that reaches the control leader can delay a new cluster's first bucket for as long as it calls.
The cluster ID is no secret, since a refusal names it.

**No fix for the rest.** Suppose that no original process has reached the leader. The emptied servers and the client then have the same files and get the same messages as in the first start of that inventory, with the other servers late.
Any rule that lets the second create its first bucket lets the first deny one. Waiting for a majority of the inventory, or for all of it, only raises the number of emptied servers, and needs a new field in every node file.

**Tests.** `TestEmptyClusterDeniesNoBucketWhileAnOriginalNodeRuns`. `TestKnownIssueEmptyClusterWithAStripeOfServersDeniesBucket` and `TestClientWaitsUntilAStripeFits` now silence the original processes first.

**Review.** A model that had not written the change saw the first test fail without it, and agrees that the rest has no fix. The other two tests keep their assertions.
After a deliberate reinstallation on real processes, one forgotten `watch` blocked the first bucket until 30 s after its end, and `status` said healthy. No server logged it, since it had connected before they had a genesis.
They now log each such refusal with its address and key, and the error says so: `TestServerLogsAClientThatConnectedBeforeItsGenesis`.

**`status` names the callers.** The control leader remembers the last 64 hosts that it has refused. While they block the first bucket, `status` reports an outage with those hosts. `status --wait` still checks only the servers.
Any host can still cause that wait, since the keys of another genesis cannot be verified. Test: `TestStatusNamesTheHostThatBlocksTheFirstBucket`, which a model saw fail without the change.

Another model has read that logging, and found no defect. The warnings are sampled, so a client cannot fill the log.

A further model read the list of hosts in `status`, and found no defect.
