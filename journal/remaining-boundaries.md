# Boundaries that could be removed

A review of `docs/reference/guarantees.md` found boundaries that had no necessary cause. Each test below failed before its change.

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

A second review found two gaps. A delete issued its ID before the first map (`TestFirstCallOfClientUsesClusterTime`), and a
client that resumed after a pause trusted the reply that had waited in its socket.

## The time while the control group is down

`TestClientGetsClusterTimeWhileControlGroupIsDown`. Servers stopped sending the time 10 s after their last heartbeat reply.

| Option | Verdict |
|---|---|
| send the last time, carried forward | a server that was suspended would mislead clients with correct clocks |
| clients poll several servers | more connections for every command |
| servers keep polling their peers | built: five small requests per metadata server and gateway every 5 s, only without heartbeat replies |

Only a process's first poll confirms the time for shards, so five machines never move a horizon.

The poll itself had three faults (`TestPollUsesTimeOfMajority`). A server that had taken over another's address agreed with
itself. Two wrong clocks won by answering first. With five or more metadata servers, no storage server was asked, however many of
the five were down.

## Metadata servers that change address together

`TestMetadataServersChangeAddressesAtOnce`. Raft took addresses only from the map, which only a quorum can change. Each
server now asks the configured addresses that the map lacks for their store IDs. A wrong answer is harmless, because a
batch names its receiver. A server that was not restarted has the old list, so the procedure restarts all of them.

## Buckets deleted before a recovery

`TestBucketDeletedBeforeRecoveryKeepsItsOutcomes`. If every recovered shard holds the deletion's seal, the state equals that
without a recovery, and the name keeps its ID.
`TestPrunedBucketKeepsItsOutcomesAcrossRecoveries`. The archived tombstones are the only control rows outside the map, and were
dropped. Copying the rows is not enough, since those of recent entries may exist only in the log. So the newest control replica
is imported like a shard, and everything but its archive is then deleted. Putting the archive into the recovered map was
rejected: the map has a size limit.

## Witnessed sync counts

`TestWitnessedCountsSurvivePowerLossOfAllStorageServers`. Nodes save changed counts every 2 s instead of every minute. That
costs 30 times as many writes of one small file; the effect on put latency was not measured.

A rollback of 300 ms still passes while the only other holder is down. Every running node then has the same state as after
a plain restart, in which the group must serve. Faster heartbeats would shorten that time but not end it.

After such a rollback, the returning holder's committed log conflicts with the new leader's. The two exchange appends and
rejections once per round trip, and `status` shows the shard as under-replicated, not as diverged.
