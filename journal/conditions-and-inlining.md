# Early rejection of conditions, and the inline limit

Both were measured with `scripts/bench-local.sh` on disk, in three alternating runs of 1 or 2 s, on a 32-core VM at a load
average of 117 to 148. Only the ratios mean anything, and only the large ones.

## Rejecting a stale condition before staging

A losing put writes k+m fragments for nothing. A rejection must be final, and a retry of a committed write ID must get its
recorded outcome, so only the log can reject. The first version proposed a commit without content before every put, which
added a Raft round to the winner ([client-transfers.md](client-transfers.md)). The second looks the key up, and proposes
that commit only if the condition is stale.

| `contention` | Check | Swaps/s | Lost puts/s | Lost put p50, ms | Winning put p50, ms |
|---|---|---|---|---|---|
| 64 KiB, 500 racers | none | 23, 22, 18 | 6,500, 6,500, 5,500 | 45, 47, 63 | 24, 30, 38 |
| | lookup first | 23, 16, 23 | 7,900, 5,900, 8,200 | 33, 47, 29 | 30, 44, 28 |
| 1 MiB, 64 racers | none | 12, 11, 13 | 570, 530, 600 | 79, 79, 63 | 54, 56, 44 |
| | lookup first | 14, 14, 15 | 780, 730, 760 | 51, 52, 51 | 41, 43, 43 |
| 1 MiB, one writer | none | 41, 47, 37 | | | 15, 12, 17 |
| | lookup first | 36, 48, 55 | | | 19, 13, 11 |

At 64 KiB the swap rate is unchanged. At 1 MiB it rose by about a fifth, and the lookup's cost is below the noise. So `Put`
checks from 1 MiB on. A racer whose condition goes stale while it stages still stages in vain.

Two cases are not checked. The outcome records the content's checksum, which is unknown before the end of an object of several
stripes. And `Stage`, which the gateway uses, does not check, because its caller may still find the content corrupt.

## The inline limit

| Workload | Stored as | Operations/s | Put p50, ms |
|---|---|---|---|
| `contention`, 1 KiB (swaps) | fragments (limit 0) | 25, 47, 33 | 23, 15, 19 |
| | inline | 64, 72, 81 | 13, 12, 11 |
| `peak`, 4 KiB | fragments (limit 0) | 16,200, 24,800, 17,000 | 21, 14, 21 |
| | inline (limit 4 KiB) | 28,400, 30,000, 26,800 | 10, 10, 11 |
| `peak`, 16 KiB | fragments (limit 4 KiB) | 24,100, 18,000, 25,200 | 16, 20, 15 |
| | inline (limit 16 KiB) | 17,600, 14,900, 27,800 | 18, 17, 13 |

The limit stays at 4 KiB. Inlining saves the storage round, but each byte then passes through the Raft log, the memtable and
every compaction on each replica, and once more as garbage. At 16 KiB that cancels the gain, and the put p99 was higher in all
three runs (50, 109 and 52 ms against 46, 46 and 36 ms). It also costs capacity where it is scarce: a 4 KiB inline object takes
as much of the metadata servers' flash as 17 objects with fragments.
