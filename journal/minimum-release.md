# Refusing releases before v0.4.0

**Problem.** Ninety files named a revision. Most of those branches served nodes and clients of v0.2.0 and v0.3.0, and two known issues
existed only beside them: a removal by an old client was not ordered against `publish`, and an old gateway broke the range guard.

**Options for the refusal.**

| Option | Result |
|---|---|
| Refuse at registration, as for v0.1.0 | Rejected. It misses clients, and nodes that already run: their heartbeats and Raft messages continue. |
| A new wire version, or a new field in the handshake | Rejected. v0.4.0 is released, and would be refused too. |
| Refuse a handshake without `genesis_id`, which v0.4.0 added | Rejected in this form. v0.4.0 omits the field in `recover`, and when it looks for a second genesis. Its `recover` would take a running server for a lost one. |
| The same, but a node without the field may call the five methods of those connections | Chosen. It is one file in `rpc`, and costs one branch per request. |

**Options for the revision.** After a full stop, the map still has its old revision, which used to rise only once every metadata server had reported.
Refusing requests until then would have made one dead server an outage. Instead, 3 is a floor: leaders stamp their entries with it at once,
and the control group's first change records it.

**Why the floor is safe.** Revision 3 waited for all servers so that no replica applies an entry by other rules. A server before v0.4.0 gets no answer from
this release, so it is as if partitioned. It can still receive an entry: in the frames that precede its acceptance on a resumed TLS session, or from a leader
of v0.4.0. It then stops at the entry's revision, as it always did. v0.1.0, which would not, has no resumed sessions and does not run beside v0.4.0.
Raising the revision changes no other field of the map. So an entry of revision 3 from the old map equals one from the next map, and a shard's revision
never decreases if a leader of v0.4.0 follows with the old map.

**What stays.** The decoders, the shards' rules of each revision, and the control group's rule for pruned buckets replay stored data.
The known issue about a write that was aborted before the upgrade to v0.4.0 concerns stored data too, so the refusal does not end it.
