# Re-coding a full stripe to a lower k

**Problem.** A cluster at 8+3 needs 6+3 or 8+4 to survive the loss of one of three zones. A rewrite keeps a pack in one stripe, and a fragment had at most 4 MiB.
So `--coding 6+3 --recode` skipped every stripe above 24 MiB, and `8+4` made a full stripe of layout 1 a 9+4 one, since it has no room for the header. Neither fits in three zones, and large objects consist of such stripes.

## Options

The figures are calculated for 30 PB of full stripes under a request for 6+3.

| Option | Stored | Why not |
|---|---|---|
| Keep 4 MiB, and add parity: 9+5 | 46.7 PB | It is not the requested coding, needs 14 machines, and a repair reads 9 fragments |
| Split a pack into two stripes | 45 PB | Spans, deaths, leases and adoption all assume one stripe for a pack |
| Rewritten fragments of 8 MiB, for a K of 5 | 45 PB | The checksum table of 1,024 bytes exceeds the 1,008 that a segment's header has for records |
| Rewritten fragments of 6 MiB | 45 PB | Chosen. No release has written a stripe above 32 MiB, so every K from 6 fits |

A stripe that still does not fit gets the lowest k that holds it, so none is skipped any more. The control group checks machines and zones for that k, and names a coding that fits.
It does not know the size of the largest stripe, so it assumes the highest stored k, up to 6. That refuses some changes below K = 6 that would have worked.

## Why it is safe

The steps and the checks of a [rewrite](pack-rewrite.md#why-it-is-safe) are unchanged. What remains is that everything which meets such a fragment can handle it.

1. **No earlier release meets one.** Only a stripe with a header may have it, and only a rewrite commits a header. That needs object layout 2, under which no node of v0.4.0 registers, and its clients get no rewritten stripe.
   A client's stripe stays limited to 4 MiB at the storage server and at the commit, so what a v0.4.0 client can look up, it can read.
2. **The segment format is unchanged.** A record of 6 MiB takes 805 of a header's 1,008 bytes. Replay, summaries and the index share one test of the size.
3. **Each use of the old limit was checked:**

| Use | With the old value | Now |
|---|---|---|
| The validity of a stored location | A restart would drop the fragment | 6 MiB |
| The range of a whole-fragment read | Scrubbing and compaction would see only its first 4 MiB | 6 MiB |
| The size of a commit | The fragment would stay queued, and block its queue | A commit takes at least one fragment |
| The payload of a frame, 5 MiB | A closed connection | 7 MiB |
| The bursts of the rate limits for repair, rewrites, scrubbing and rebalancing | An error, or no limit | The fragment is charged in parts |
| The free space at which a disk counts as full | A disk with 4 to 6 MiB free is chosen and refuses the write | Unchanged; another is tried |
| Readers' extents and memory, the cache of hot blocks, and a batch of copies (8 MiB) | They do not depend on it | Unchanged |

At 1,000 servers with one down, nothing is added. A rebuild reads k fragments, which is still one stripe.

## What failed

The first version raised those bursts to 6 MiB. That changed the pace of all repair, and two tests of it failed.

## Tests

`TestRecodedFullStripeSurvivesTheLossOfAZone` and `TestFragmentAboveTheClientLimitIsAdoptedRebuiltAndMoved`. In the fault harness, the `recode` fault lowers K by one, so at 4+2 its largest objects get such fragments; they are 4 of 10,000 writes.

## Review

A model that had not written the change read it, and each remaining use of the limit of 4 MiB. It found no defect, and ran no test of its own.
