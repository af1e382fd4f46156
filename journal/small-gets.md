# The cost of a small get

## Problem

The target is 0.67 of v0.4.0's CPU per `peak` operation, in which 15 of 19 operations are gets. The client spent 218 of a get's 387 µs, and has since gained decryption.

## Where the client's time goes

A profile of a `peak` generator with TLS on a loaded machine, in shares of its samples:

| Cost | Share |
|---|---|
| System calls, with loopback delivery | 23% |
| AES-GCM, of the connections and of the objects | 12% |
| Allocation and garbage collection | 9% |
| Copies | 4% |
| Generating and checking the content | 4% |
| Ranking the fragments' servers; decoding from parity | 2%; 1.4% |
| Block checksums | 1.6% |
| The step's timeout context; closing the reader, with its context and lease | 0.6%; 0.7% |

The guess was that goroutines, timers, contexts and leases would be worth a separate fast path. They are not: a small get starts no goroutine, wakes once for
its lookup and once for its fragments, and registers its lease in a map. A second implementation could have saved a few percent of the client, so none was built.
The client's side of a put has the same flat profile, and was left alone.

## Kept

- **The data fragments come first** while their servers are within 1.4 times the median latency, on flash, and not hot. Such a read ranks nothing and decodes nothing.
  A cluster too small for [caches](hot-objects.md) still spreads whole small reads over the parity, since nothing else would relieve a hot key there.
  An [earlier try](cpu-per-operation.md#a-count-of-the-work) was dropped because it gave up the choice of fast servers; the latency condition keeps that.
- An object that arrives in one piece is hashed without a hasher of 1.3 KiB, and decryption no longer allocates a list of 0.85 KiB.

`peak` with TLS on tmpfs and 32 idle cores, 256 clients in 8 processes, three alternating runs of 6 s. CPU in µs per operation:

| | All roles | Clients | Put p99, ms |
|---|---|---|---|
| Before | 942; 892; 899 | 413; 428; 432 | 38; 28; 27 |
| With both changes, and [claims](leadership-claims.md) | 896; 856; 889 | 408; 408; 422 | 37; 26; 27 |
| Also with a whole first fragment, described below | 917; 828; 857 | 407; 390; 402 | 44; 23; 23 |

The gain is 1 to 5%, so the client's own code is not where a third of the CPU can be found. What remains is mostly per message: system calls, wake-ups, and the cache misses on a connection's state.

**Review.** A model that had not written the code read the choice of the data fragments, the hash of one piece and the count of provisional fetches, and found no defect. It did not check the effect on latency.

## A single get from the command line

`cpstore get` of a packed file was 4 to 24% slower than v0.4.0's. Packs were not the cause. In 300 alternating runs on a loaded machine, the medians were 52.8 and 49.7 ms,
and those of `cpstore version` 20.6 and 18.1 ms: the program had become slower to start. Its packages took 6.3 ms to initialize, against 5.3.
The status page's template is now parsed on first use, and three patterns lost bounded repetitions, which expand to hundreds of states.
That did not close the gap, which is mostly the initialization of the FUSE and AWS libraries in a larger program.

The larger cost was the command's one garbage collection, at Go's first goal of 4 MiB: with `GOGC=off` a get took 31.4 instead of 38.9 ms.
Every client command now accepts 16 MiB of garbage. `bin/runbench Tiles/Run --scale 0.05 --count 3`, 100 single gets on 16 cores of a loaded machine:

| | Seconds | Client CPU, s | Peak MiB |
|---|---|---|---|
| v0.4.0 | 3.75; 3.83; 4.24 | 7.0; 7.3; 6.5 | 34 |
| New | 3.11; 2.90; 3.49 | 4.6; 4.7; 4.5 | 35 |

## A whole first fragment: removed

The commit "Prototype a whole first fragment" stores both data fragments of a k = 2 stripe in fragment 0, so that a get asks one server. It has the fallback
to any two other fragments, hedging, rebuilds, copies and rewrites, and a test of every pair of damaged fragments. It lacks the exact size in the rebalancer's estimates.
The next commit removes it.

| | Without | With |
|---|---|---|
| Requests of a client per `peak` operation (`sendmsg`) | 3.75 | 3.17 |
| Client and storage CPU, relative to the metadata servers', which it does not touch; five alternating runs on a loaded machine | 3.09–3.18 | 2.91–3.04 |
| Raw space and written bytes at 2+2; at 2+3 | 2.0×; 2.5× | 2.5×; 3.0× |

That is 4% of the CPU, and on the idle machine at most 3.6%, where an earlier prototype had shown 10% with a noise of 8%. It does not pay for 20 to 25% more bytes on disks that already limit `peak`.
It would also help only objects of 64 to 96 KiB outside packs: smaller ones have k = 1, and from k = 3 on it adds a third or more to the space.
