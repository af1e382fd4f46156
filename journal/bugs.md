# Bugs found by reading the code

Each bug was confirmed by a test that failed before the fix. Other journal entries record the bugs found while building their topic.

## A Raft batch was accepted by a server that it was not sent to

A message carried only the sequence numbers of its two replicas, and the receiver added its own node ID. All replicas of the
genesis have sequence 1, and nodes share one credential. So when an address passed from one metadata server to another, as after
a restart with reassigned IP addresses, the new owner took the old one's messages for its own. A heartbeat's commit index is
valid only for the follower whose log the leader has matched, and a vote only for its candidate. In the test the receiver stopped
with `tocommit is out of range`; with a longer uncommitted suffix it would have applied entries that were never committed.

The batch header now names the receiving node. Test: `TestBatchForAnotherNodeIsRefused`.
