# One unreadable sector stopped a node at every start

The tester of histories, a model, made one page of `cluster-map`, `witness`, the Raft log or the manifest return EIO.

**Cause.** A start handled wrong contents, but returned a read error. The first fix covered only the map of a storage server or gateway without a ballot.

**Rejected.** Treating every EIO as corruption: [it may be transient](transient-read-error-destroys-data.md), on many nodes at once. They would forget the
sync counts that reveal a rollback, or a ballot's promise, or quarantine a majority. A second copy of each file doubles the syncs, and v0.5.0 would leave it stale.

**Fix.** A node gives up a file only once the cluster has shown that it has a replacement. Until then it changes nothing, and counts as down for that state.

| File | Replacement | Why it is safe |
|---|---|---|
| `cluster-map` | A linearizable read from a leader with the generation lease. With a `ballot` file, also the maps of the witnesses | The first has every committed change. The second has every decided map, since a majority has no open ballot. An intact `witness` proves the cluster ID, and the map must list [a witnessed store](unreadable-map-adopts-other-genesis.md) |
| `ballot` | The highest ballot of a majority of the witnesses, none of which has an open one, and their maps | That majority excludes the node, which does not listen yet. It meets the quorum of every completed phase, so this is the transfer to a new member |
| `witness` | The file, if a later read succeeds, or the counts of a heartbeat | Until then the node answers no rollback check. The intact map proves the cluster ID |
| `term-starts` | A transfer | The node reports them as incomplete, like an emptied member. An outage of the device does not count |
| Log, manifest, `store.json`, `membership.json` | A quarantine, which deletes nothing | Each group has answered a linearizable read while this store was closed, so its leader has every commit. The new store has another ID and inherits no vote. An unconfirmed recovery may need the store, and prevents this |

**Limits.** A promise is still forgotten if its proposer reaches no other member until the node has restarted. The node then is the one emptied member that
two quorums tolerate. A heartbeat's count of a store that is down can be lower than the one in the file; the recorded counts do not depend on it.
A server that some group needs still exits, and so does the only metadata server with an unreadable map, since nothing else has its changes.

**Cost.** None without an EIO. Such a start takes up to three more polls of the witnesses or one read of each of the 256 shards, and the replicas of a quarantined store are copied again.

**Tests.** Those of `test/metadata/unreadable_state_test.go`; `TestKnownIssueUnreadableStateStopsOnlyMetadataServer` shows what stays.
`TestUnreadableCachedMapIsNotReplacedByMapOfReplacedGeneration` is the only one that fails if the node accepts a leader without the generation lease.
