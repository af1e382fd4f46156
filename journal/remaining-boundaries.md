# Boundaries that could be removed

A review of `docs/guarantees.md` found boundaries that had no necessary cause. Each test below failed before its change.

## A native client with a wrong clock

`TestClientWithWrongClockUsesClusterTime`. Map replies carry the cluster's time. A client needs a map before its first
ID and polls every 3 s, so this adds no request. The other options were rejected without being built.

| Option | Problem |
|---|---|
| time in the handshake | a long connection never sees a clock jump |
| a new ID after a refusal | the stripe is staged twice, and the write's identity changes |
| always carry the sample on the monotonic clock | a suspended machine with a correct clock would use an old time |
| an offset from the wall clock | correcting the clock would cause refusals until the next reply |

So the sample replaces only a clock that it shows to be wrong.

## Metadata servers that change address together

`TestMetadataServersChangeAddressesAtOnce`. Raft took addresses only from the map, which only a quorum can change. Each
server now asks the configured addresses that the map lacks for their store IDs. A wrong answer is harmless, because a
batch names its receiver. A server that was not restarted has the old list, so the procedure restarts all of them.

## Buckets deleted before a recovery

`TestBucketDeletedBeforeRecoveryKeepsItsOutcomes`. If every recovered shard holds the deletion's seal, the state equals that
without a recovery, and the name keeps its ID. The control group's archived tombstones are still not copied.

## Witnessed sync counts

`TestWitnessedCountsSurvivePowerLossOfAllStorageServers`. Nodes save changed counts every 2 s instead of every minute. That
costs 30 times as many writes of one small file; the effect on put latency was not measured.

A rollback of 300 ms still passes while the only other holder is down. Every running node then has the same state as after
a plain restart, in which the group must serve. Faster heartbeats would shorten that time but not end it.

After such a rollback, the returning holder's committed log conflicts with the new leader's. The two exchange appends and
rejections once per round trip, and `status` shows the shard as under-replicated, not as diverged.
