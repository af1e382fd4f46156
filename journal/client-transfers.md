# Client transfers: memory, pipelining and runs

The timings are from a 32-core VM at a load average of 25 to 75, with a 4+2 cluster on tmpfs and loopback. They rank alternatives; they are not ceilings.

## A memory budget that never blocks

A gateway runs hundreds of transfers whose peers may stall while they hold buffers. With a blocking semaphore, enough stalled streams stop all others, and a copy, which holds read buffers while it waits for a write buffer, can deadlock. So that design was rejected without being built.

Instead every transfer may hold a small base outside the budget, and takes more only if it is available at once. A refused read has less read-ahead. A refused put first loses its pipelining, and then halves its stripe down to 1 MiB. Small stripes cost metadata for the life of the object, so the last third of the budget is kept for the first stripe of each put. The price is that the total is the limit plus a few MiB per transfer.

## sync.Pool doubled the RSS of a put

A put holds at most 144 MiB of stripes and parity, but a 3 GiB put peaked far higher. `sync.Pool` keeps one item per processor where no other processor can take it. Stripes are released on whichever processor finished them, so up to 32 stripes of each size class sat idle, and a put produces too little garbage for a collection to free them. Buffers above 4 MiB now share one stack of weak pointers.

| 3 GiB put | RSS before | RSS after |
|---|---|---|
| From a file | 415–527 MiB | 175–192 MiB |
| From a pipe | 319–342 MiB | 143–175 MiB |

## Pipes

A put from a file on tmpfs took 1.5–2.7 s for 3 GiB, and a get to `/dev/null` 0.6–2.1 s. Through a pipe the kernel's copy and the wake-ups per 64 KiB dominate. Raising the pipe's capacity to 1 MiB, three alternating runs: put 3.3–4.0 s to 3.0–3.3 s; get 2.5–3.0 s to 2.2 s.

## Pipeline depth

Six stripes in flight share one link, so below about 5 MB/s the last would exceed the 30 s step timeout. The depth starts at three and follows the duration of the stripes. This came from arithmetic, and has not been tested on a slow link.

## Leases without a timer per read

A timer and a goroutine for each 64 KiB get would almost never fire. Open readers are instead entries in one map per client, which one timer sweeps twelve times per lease. The sweep also closes readers whose context has ended.

## Checking a condition before staging: no gain

Among 500 racers nearly every put loses, after writing k+m fragments. Commit ea948ca first proposes the commit without content, which records a failed precondition finally and before any fragment is written. `cpstore bench --workload contention --size 64KiB --duration 4s`, alternating:

| | Swaps/s | Lost puts/s | Winning put, p50 |
|---|---|---|---|
| Stage, then commit | 93, 89, 87 | 20,600, 20,000, 19,500 | 6.4, 6.4, 6.2 ms |
| Check first | 78, 92, 48 | 29,500, 34,400, 18,800 | 8.4, 7.2, 13.4 ms |

Losing became cheaper, so the losers retried faster and the load stayed. The swap rate depends on the winner's latency, to which the check adds a Raft round, as it would to every uncontended conditional put. It was removed. It may still pay where disk writes, not CPU, are the limit. A cheaper check for larger objects came later: see [conditions-and-inlining.md](conditions-and-inlining.md).

## Syncing a download

A download must be durable before its rename, or a power loss could leave a complete-looking directory with empty files. 10,000 files of 64 KiB to ext4, three alternating runs:

| Sync | Time | System CPU |
|---|---|---|
| After each file | 2.3–4.0 s | 11–27 s |
| All files in parallel at the end (chosen) | 1.3–1.7 s | 4.1–5.4 s |
| One `syncfs` | 1.5–4.6 s | 2.3–3.3 s |
| None | 0.6–1.0 s | 2.3–3.2 s |

`syncfs` also waits for every other writer on the file system. In single runs, publishing those files took 1.6 s and publishing them again 0.6 s; four files of 512 MiB took 0.9 s to publish and 1.4 s to download to ext4.

## Publish never overwrites

Replacing the leftovers of a crashed publisher would let a changed directory resume. But a leftover cannot be told from a file of a live publisher that is about to commit its manifest, and replacing that would damage a published run. So every put is conditional on absence, and other content is an error. Two racing publishers of different content can both fail.
