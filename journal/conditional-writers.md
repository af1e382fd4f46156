# Many conditional writers of one key

## Problem

Each commit among 500 writers in a read-modify-write loop cost about 240 failed puts and as many lookups. The key made
an eighth of a single writer's swaps a second, and some writers never won.

## Options

| Option | Verdict |
|---|---|
| Backoff in the client | Rejected: it misses old clients, and favours the latest winner. |
| A fixed gap between the replies to losers | The prototype gained 3×, but no gap suits both loopback and a network. |
| Queue the winner's reply too | Rejected: it would delay the holder of a lock by seconds. |
| Each commit releases one loser | Built (`internal/metadata/contention.go`). The key's own commit rate sets the pace. |

## Design

Only proposals and refusals are delayed, as a network may delay them, so no outcome changes.

- Nothing is held until a swap fails while four others are undecided.
- A writer is a connection. It keeps its ticket until it commits, and the lowest ticket gets the next turn.
- The previous winner would always outrun a distant writer. So other proposals wait for the released writer's, for up
  to 250 ms and at most a fifth of the time. The budget keeps writers that sleep after a loss from stalling the key.
- After 250 ms without a commit or a deferred proposal, all refusals are released.
- A refusal is held for 0.5 to 1 s, or up to 2.5 s while the key commits quickly, and never beyond half of the caller's timeout.

Writers behind one gateway share a connection, so they are released in order but get no priority over each other.

## Measured

Three alternating runs each, all on the same 4 cores.

| Swaps/s | One writer | 500, before | 500, holds up to 1 s | 500, holds up to 2.5 s |
|---|---|---|---|---|
| `contention` on disk, 30 s | 466, 532, 486 | 58, 60, 63 | 325, 379, 306 | |
| the same, second series | 546, 481, 534 | | | 420, 383, 334 |
| Writers without a swap | | 22, 10, 17 | 0 | 0; counts differ by at most 2 |
| `simcluster` in real time, 2 ms round trips, 10 s | 92, 90, 91 | 58, 52, 62 | 79, 81, 78 | |
| Writers without a swap | | 146, 149, 143 | 0 | |

## What went wrong

- Deferring every other proposal spent the budget on swaps that were already stale. In `TestDistantWritersDoNotStarve`
  the worst writer made 2 commits where 5 are fair. Stale swaps now pass at once, and it makes 4.
- With holds of 1 s, refusals expired before their turn: 950 failed puts a second, against about 400 now.
