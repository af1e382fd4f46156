# Lost metadata disks were quarantined when they returned

Found by the tester of recovery, a model. Two of a shard's three servers started once with empty directories. When their disks returned, both
quarantined the only current replicas, and `recover` lost 20 of 40 acknowledged objects.

**Cause.** A registration replaced `Node.store_id` at once, and a store that differed from it was quarantined, although its replicas were still voters.

## Rules

1. A store takes over a name only if its configured address leads to it, and the registered store does not answer at the registered address.
2. A replaced store that the map still lists for a replica may return under rule 1, after its rollback check. It runs those replicas without
   waiting for the control group, which may need them, and registers again.
3. A replaced store is quarantined only at a start, and only if the map lists no replica on it. If the name has moved to another address, it
   is kept, and the server exits. A running server that finds itself replaced exits and keeps its store.

## Safety argument

- **Raft sees only a replica that was down.** A replica ID is bound to one store ID and is never reused. The successor got other IDs, and the returned store
  has its votes and log, as the rollback check shows. So two stores under one name, even at once, are different voters or not voters at all.
- **No needed store is given up.** The map drops a replica only when the group's leader reports a configuration without it, or when `recover` starts a new
  generation. New replicas go to `Node.store_id` only. So a store that one map lists nowhere holds no member of any group, in that or a later map.
  An outdated map errs toward keeping the store.
- **Rule 1 is not needed for safety.** A partition can hide the registered store. The takeover then costs availability at most, and rule 2 reverses it.

## Cost

An empty store's registration needs one more map refresh and two calls, and up to 1 s if the previous address is silent. A server must reach its own
address, as it already does when it leads a group. No format changes, and the rules need no new control leader. A replaced store of an earlier release
still quarantines itself; from revision 3 the control group refuses that release.

Refusing the registration while a group lacks a leader was rejected: the group can lose its second server just after it.

Tests: `TestReplacedStoresReturnWithTheirReplicas`, `TestReplacedStoresServeAndRestartWithoutControlGroup`, `TestReplacedStoreIsCheckedForRollback`.
