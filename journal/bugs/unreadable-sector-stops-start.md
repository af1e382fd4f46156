# One unreadable sector stopped a node at every start

The tester of histories, a model, made one page of `cluster-map`, `witness`, the Raft log or the manifest return EIO. This is fixed only in part.

**Cause.** A start handled wrong contents, but returned a read error without a remedy.

**Fix.** A storage server or gateway replaces an unreadable `cluster-map` with the control group's map. In every other case the node still exits,
and names the file and the remedy. Treating EIO as corruption was rejected: [it may be transient](transient-read-error-destroys-data.md), on many nodes at once.
They would forget the sync counts that reveal a rollback, or a ballot's promise, or quarantine a majority.

**Safety.** The replacement is read linearizably after the start, from a leader with the generation lease, at revision 3. So it includes every committed change that the
node had saved. A node with a `ballot` file refuses, because its map may be a decided one that the control group lacks. The map must list the node as a storage server or
gateway, and [a witnessed store](unreadable-map-adopts-other-genesis.md). An intact `witness` proves the cluster ID. The node serves nothing until the file is replaced.

**Cost.** Such a start waits up to 5 s for the control group.

**Tests.** `TestUnreadableCachedMapIsReplacedOnlyByConfirmedMap`, `TestUnreadableWitnessIsKeptAndNamesRemedy`, `TestUnreadableStoreIsKeptAndNamesRemedy`;
`TestKnownIssueUnreadableStateStopsNode` shows what stays.
`TestUnreadableCachedMapIsNotReplacedByMapOfReplacedGeneration` is the only one that fails if the node accepts a leader without the generation lease.
