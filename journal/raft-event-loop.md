# The Raft event loop

One goroutine steps all groups, one writes the log, and up to eight apply entries in shared Pebble batches. One loop
gives one log frame and one batch per peer for each iteration without further coordination. Sharding it was not tried.
Appends that only announce a commit index are dropped, which halves the messages of a small batch.

All figures are from `go test -run xxx -bench OpenLoop -benchtime 1x ./internal/multiraft`, built without cgo: three hosts
and the generator in one process, loopback TCP, 256-byte entries, a state machine with two writes per entry, runs of 5 s.
The 32-core EPYC VM was shared, with a load average of 23 to 36, and the keys fit in the cache.

## Where the CPU goes

At 80,000 commits/s over 256 groups on tmpfs (load average 12), the loops took 32% and memtable insertion 26%. Each loop
was nearly saturated, mostly inside Raft's `Step` and `Ready`; beyond that point batches grow and latency rises. An
offered 160,000 commits/s completed without errors at a p50 of 26 ms and a p99 of 236 ms (one run).

Wrong guess: that redundant `HasReady` calls mattered. They are 1% of the total.

On disk, 80,000 commits/s with 300,000 reads/s completed without errors in three runs, before the window below: commit
p50 5.3, 11 and 18 ms, p99 29, 47 and 98 ms; read p50 0.6, 1.2 and 1.9 ms; 13.3, 10.1 and 8.3 cores.

## A window for proposals

Runs that got less CPU did the same work with fewer cores, so the cost is per iteration: system calls and wake-ups. With
eight or more proposals in progress, a host now collects new ones for 1 ms, or until it has 64. A single client never
waits. Alternating runs on tmpfs:

| Load | Window | Cores | Commit p50, ms | Commit p99, ms |
|---|---|---|---|---|
| 30,000 commits/s, 12 groups | none | 5.6, 6.6, 7.8 | 0.66, 0.51, 0.49 | 9.4, 7.9, 8.0 |
| | 1 ms (kept) | 2.4, 2.8, 2.4 | 1.6, 1.5, 1.6 | 5.8, 4.4, 6.4 |
| 80,000 commits/s, 256 groups | none | 9.0, 8.4, 9.8 | 3.0, 5.1, 2.5 | 29, 124, 18 |
| | 1 ms (kept) | 6.5, 8.3, 6.2 | 9.5, 4.4, 11 | 118, 181, 60 |

At the moderate rate it saves about 60% of the CPU for 1 ms. At the high rate the window should close early, so the worse
latency there may be the machine's other load; that needs a rerun on an idle machine. A closed loop of 8 to 64 writers
per host pays the 1 ms in throughput. Commit `4030cc4` is the version without the window.

## Not tried

- The same window for read confirmation rounds, which cost about 4.5 cores at 300,000 reads/s.
- One applied-state record per Pebble batch instead of one per group in it. That is one of three insertions here.
