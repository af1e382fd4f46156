# One unreadable sector stopped a node at every start

The tester of histories, a model, made one page of `cluster-map`, `witness`, the Raft log or the manifest return EIO.

**Cause.** A start handled wrong contents, but returned a read error. The first fix covered only the map of a storage server or gateway without a ballot.

**Rejected.** Treating every EIO as corruption: [it may be transient](transient-read-error-destroys-data.md), on many nodes at once. They would forget the
sync counts that reveal a rollback, or a ballot's promise, or quarantine a majority. A second copy of each file doubles the syncs, and v0.5.0 would leave it stale.

**Fix.** A node gives up a file only once the cluster has shown that it has a replacement. Until then it changes nothing, and counts as down for that state.

| File | Replacement | Why it is safe |
|---|---|---|
| `cluster-map` | A linearizable read from a leader with the generation lease. With a `ballot` file, also the maps of the witnesses | The first has every committed change. The second has every decided map, since a majority has no open ballot. An intact `witness` proves the cluster ID, and the map must list [a witnessed store](unreadable-map-adopts-other-genesis.md) |
| `witness` | The file, if a later read succeeds, or a heartbeat's count of every metadata server | Until then the node answers no rollback check of a store that it has not heard of. The intact map proves the cluster ID |
| `ballot` | None, on a storage server that a leader with the generation lease lists as no witness. A witness exits until it has been replaced | Its promise counts toward no quorum of the present group. Each earlier group was sealed without an open ballot, and refuses its proposers. A later group counts only promises that follow its formation |
| `term-starts` | A transfer | It has read a majority without this node, as for the replacement of a member that is down. An outage of the device does not count |
| Log, manifest, `store.json`, `membership.json` | A quarantine, which deletes nothing | Each group has answered a linearizable read while this store was closed, so its leader has every commit. The new store has another ID and inherits no vote. An unconfirmed recovery may need the store, and prevents this |

**Limits.** A control leader relays the last count that it has heard itself. For a store that is down, that can be from an earlier leadership, and lower than
the one in the file; the recorded counts do not depend on it. One of two witnesses gets no transfer, so its `term-starts` must be removed by hand.
A server that some group needs still exits, and so does the only metadata server with an unreadable map, since nothing else has its changes.

**Review.** A reviewer (a model) has read this, and found that the first version gave up three files without a replacement.

- `term-starts` was discarded at its first use. With real processes, 10 s of read errors on all witnesses left a restarted metadata server unverified afterwards, and the cluster down.
- `witness` was overwritten after any heartbeat, although a new control leader has no count of a server that is down. The node then reported 0 for it.
- `ballot` was rebuilt from a majority without an open ballot. That forgets a promise whose request to the others is still in transit, so two proposers could get one ballot.
  No other node knows such a promise, and a proposer may be paused for any time. This part was reverted: a witness or metadata server exits.

With real processes, two or three metadata servers with simultaneous read errors quarantined nothing, and a single one rejoined for each of the four files.

**Cost.** None without an EIO. Such a start takes up to three more polls of the witnesses or one read of each of the 256 shards, and the replicas of a quarantined store are copied again.

**Tests.** Those of `test/metadata/unreadable_state_test.go`; `TestKnownIssueUnreadableStateStopsOnlyMetadataServer` and `TestKnownIssueUnreadableBallotStopsNode` show what stays.
`TestUnreadableCachedMapIsNotReplacedByMapOfReplacedGeneration` is the only one that fails if the node accepts a leader without the generation lease.
A model saw `TestUnreadableBallotStopsNoServerThatHasLeftTheWitnesses` fail without the rule for `ballot`, which came after the review.

Another model has read the first reviewer's changes (89ab1064), and found no defect and no weaker test.

A further model read the rule for `ballot`, and agrees with it. The outgoing members of a joint group still count as witnesses there.
