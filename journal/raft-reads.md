# Confirming reads

A lookup must not be answered by a deposed leader, and leases are ruled out because a paused process would trust one.
The target is 300,000 reads/s over 256 groups, so a batch per group holds about one read.

## Options

1. **Raft's ReadIndex**, with one request in flight per group. Commit `fedd67e` adds it and `583f131` removes it.
   Each request is a heartbeat and a response per follower, all through the event loops.
2. **One confirmation per peer** (kept). One round covers all groups with pending reads. The peer compares each term with
   an atomic copy and answers from the connection's goroutine. No event loop takes part.

`go test -run xxx -bench OpenLoop -benchtime 1x ./internal/multiraft` at `fedd67e`, built without cgo: three hosts in one
process, loopback TCP, tmpfs, uniformly random groups, alternating runs of 5 s. The 32-core EPYC VM was shared, with a load
average of 23 to 26, so the tails are noisy. Cores include the generator. No operation failed.

| Load | Option | Read p50, ms | Read p99, ms | Commit p50, ms | Cores |
|---|---|---|---|---|---|
| 300,000 reads/s, 256 groups | per peer | 0.42, 0.37, 0.39 | 11.5, 3.6, 4.7 | | 4.1, 4.5, 4.6 |
| | ReadIndex | 3.1, 4.5, 4.4 | 10.6, 24, 18 | | 5.9, 5.8, 4.9 |
| plus 80,000 commits/s | per peer | 23, 0.59, 0.74 | 308, 9.2, 19 | 283, 3.5, 4.2 | 4.5, 13.4, 12.6 |
| | ReadIndex | 9.6, 15, 18 | 27, 63, 87 | 14, 20, 23 | 9.0, 7.0, 6.3 |
| the same, 12 groups | per peer | 0.40, 0.54, 0.58 | 5.1, 12, 12 | 0.86, 1.3, 1.5 | 11.3, 9.0, 8.9 |
| | ReadIndex | 0.93, 0.95, 1.0 | 9.5, 8.0, 20 | 1.1, 1.1, 1.1 | 10.0, 10.1, 8.6 |
| one client, one run, mean | per peer | 0.11 | | | |
| | ReadIndex | 0.15 | | | |

The first mixed run with the confirmation per peer coincided with the compilation and start of a race-detector test run,
and got only 4.5 cores.

Wrong guess: that ReadIndex would cost several times the CPU. It saturates the event loops instead, the queues grow, and
the larger batches make it cheaper in the mixed load, at about 20 times the read latency. The confirmation per peer spends
its CPU on system calls and wake-ups for many small rounds.

## Why it is safe

- A read joins only a round that has not been sent. A round is named by the host's incarnation and a counter, so a
  delayed response confirms nothing else, even after a restart.
- A host publishes a term before it votes in it. A quorum that answers "no higher term" after the read arrived therefore
  excludes a newer leader at that moment, leadership transfers included.
- The quorum is that of the configuration at the start of the round, both halves if it is joint, counted by replica ID.
- The read waits for at least the first entry of the leader's term. That covers a single voter, for which Raft's
  ReadIndex skips the check.

`readBatch.isConfirmed` holds the quorum check. With it disabled, `TestDeposedLeaderConfirmsNoRead` and
`TestDelayedConfirmationConfirmsNoLaterRead` fail. The second one first hung instead, waiting for responses that were
never requested.

## Reads during a slow fsync

Two followers can commit an entry before the leader has synced it, and Raft applies only locally synced entries. Waiting
for Raft's commit index would make reads wait for that fsync. So a read waits for the last index given to an applier, and
the leader never announces a higher commit index. No replica can show an entry that a later read at the leader misses.
