# Detecting an old metadata disk

## Problem

A restored disk has a valid store ID and a valid log, but has forgotten votes and acknowledged entries. Only other
nodes can tell. `TestDamagedServerDoesNotVote` fails for its rolled-back cases when the check is skipped.

## Decisions

- **The check precedes every log write.** A write raises the store's own sync count, so repeated starts could
  otherwise overtake the witnessed count.
- **A co-voter's answer counts only if it comes from the store that the map lists.** An emptied co-voter answers 0
  in good faith.
- **The map is as old as the disk**, so each metadata server's answer comes with its newer map, and the newest map
  decides who must answer. A map that lists another store for this node also invalidates the disk.
- **A majority of all nodes suffices only after 2 s.** Co-voters witness every Raft message, while storage servers
  learn counts through heartbeats, a second or two late. Without the wait, a restart of the whole cluster would often
  pass on the weaker evidence just before the better witness came up. The price is 2 s at a restart while a
  co-voter is down.
- **A store without co-voters needs the majority too.** "All co-voters answered" would be vacuously true for a
  single metadata server. If that server is rolled back, it stays down rather than serve old versions.
- **A quarantined directory stops the server from forming a cluster.** Otherwise a single server would replace its
  corrupt store with a new, empty cluster.
- A store created by the running process skips the check, since its random ID cannot have been witnessed.

The blind spot is a rollback that no answering node witnessed, while a co-voter is down or emptied.

## Bug found

`TestDataPathWorksWhileControlGroupIsDown` failed in 2 of 6 runs. All replicas of a shard lost power seconds after a
bucket was created, and restarted with the agent's cached map, which is saved at most every 10 s. They refused the
bucket until the control group returned. The membership record held a map only as of the last replica change; it is
now saved at every epoch. The test has since passed 40 runs in a row.

A witness was identified by its address. A storage server that had taken over a dead node's address answered for both, so two nodes
made a majority of seven with this one (`TestWitnessIsCountedOnceAfterAddressReuse`). An answer now carries its node's name.
