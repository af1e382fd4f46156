# Which shortcuts around the library stay

One of them lost writes (`raft-membership.md`), so each that exists only for speed must gain more than its measurement's
noise. `docs/internals/formats/raft.md` lists all of them.

`test/metadataload`'s `zipf-target` load, set to 40,000 commits/s and 150,000 lookups/s: three server processes, 256 shards,
100,000 keys, tmpfs, an idle 32-core EPYC VM, runs of 8 s. The variants alternated, six times; the figures are medians and
ranges. Raft batches are those sent by all three servers. TCP segments are the machine's, so they include the traffic of the
eight client connections to each server.

| Variant | Server cores | Raft batches, 1,000/s | TCP segments, 1,000/s | Lookup p50, ms |
|---|---|---|---|---|
| All shortcuts (`b142816`) | 6.00 (5.73 to 7.03) | 20.1 (17.0 to 23.7) | 178 (168 to 190) | 3.5 (2.5 to 5.3) |
| Without the fastest quorum | 6.12 (5.93 to 6.23) | 28.4 (25.9 to 32.2) | 183 (177 to 194) | 3.0 (2.4 to 3.4) |
| Without lagging followers | 6.28 (5.99 to 6.63) | 19.7 (16.9 to 22.9) | 179 (168 to 191) | 3.4 (2.7 to 4.4) |
| Without lagging followers, and sending empty appends | 6.55 (6.14 to 6.81) | 24.2 (19.8 to 27.0) | 181 (165 to 191) | 3.5 (2.9 to 5.0) |

The 7.03 cores are from the very first run, during which the VM waited for its host; the other five reached 6.10.

- **The fastest quorum is removed.** Its gains in CPU (2%) and in segments (3%) are within the ranges, and lookups were no
  faster. It does save 8,000 Raft batches per second, well beyond the noise. If packets between metadata servers become
  the limit, `b142816` has the code, but a minimum interval between rounds should be tried first: it needs no second path.
- **Lagging followers stay.** Here they gain 4%, in four of the six rounds, which alone would not suffice. With 64 shards,
  and so longer runs of entries, they gained 11 µs per operation against a spread of 3 µs (`metadata-speed.md`).
- **Dropping empty appends stays.** It saved CPU and batches in all six rounds, and followers cannot lag without it.
  Together the two save 8% of the CPU.
- **The confirmation per peer stays.** ReadIndex had about ten times its latency (`raft-reads.md`).
