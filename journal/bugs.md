# Bugs found by reading the code

Each bug was confirmed by a test that failed before the fix. Other journal entries record the bugs found while building their topic.

## A Raft batch was accepted by a server that it was not sent to

A message carried only the sequence numbers of its two replicas, and the receiver added its own node ID. All replicas of the
genesis have sequence 1, and nodes share one credential. So when an address passed from one metadata server to another, as after
a restart with reassigned IP addresses, the new owner took the old one's messages for its own. A heartbeat's commit index is
valid only for the follower whose log the leader has matched, and a vote only for its candidate. In the test the receiver stopped
with `tocommit is out of range`; with a longer uncommitted suffix it would have applied entries that were never committed.

The batch header now names the receiving node. Test: `TestBatchForAnotherNodeIsRefused`.

## A cluster could create only 20,000 buckets in its lifetime

Deleted buckets stayed in the cluster map, so a test suite or a benchmark that creates a bucket per run would have made
`CreateBucket` fail for good. The map now drops old tombstones ([format](../docs/formats/control.md#limits)). A shard still keeps
one row, and one entry in memory, per deleted bucket: that seal is what refuses a commit from a process with an old map.
Test: `TestDeletedBucketsDoNotExhaustTheMap`.

## An object with many parts could commit and then be unreadable

A whole read looks up every part. With 10,000 parts of 512 bytes of metadata each the response had 7.4 MB, and a message holds 4 MiB.
A part's metadata is now limited to 160 bytes; S3 stores one checksum there. Test: `TestLargestLookupFitsInOneMessage`.

## A superseded process hid the loss of its node

When a copy of a storage server registered at another address, requests went to the copy, but the original kept sending heartbeats
for the node. After the copy died the node was never marked lost, so its fragments were unreachable and nothing repaired them.
A process now sends no heartbeats while the map has another address for its node. Test: `TestSupersededProcessDoesNotHideALostNode`.

## A server that rejoined after a quarantine gave every shard the whole row cache

The budget was divided by the shard count of the genesis, which such a store lacks. With 256 shards the empty caches alone took
513 MiB, and each could grow to the 512 MiB meant for all of them. The count now comes from the cluster map.
Test: `TestRowCacheIsDividedAmongShardsWithoutGenesis`.
