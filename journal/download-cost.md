# What a download costs, and a fragment on its server

## Problem

640 simultaneous downloads took 12 s on the fleet, against a limit of 2.7. Each client machine ran 20 of them on 4 cores, and was the busiest role.
On those virtual machines, the first touch of a page cost about as much as the transfer of its bytes, on clients and storage servers alike.

## Method

**Burst** is one machine's share: 10 `small`, 7 `medium`, 2 `reads` and 1 `tiles` of `tools/mainjob`, 1.0 GB, on 4 cores into tmpfs. The cluster had 48 storage and 4 metadata servers, 256 shards, 8+3 and TLS.
Other programs kept the machine at a load of 80 to 250, so CPU times vary by 10% and wall times mean nothing. Figures are medians of 3 to 9 alternating runs.
**Round trips** are those of a new client on the simulated cluster, with 50 ms, 60 storage servers and no TLS. They are single runs, and vary by 1 or 2 with the placement.

A `small` download waited for 19.5 round trips: 3 for the map, 4 for the manifest, 3 for the lookups, and 9.5 for the data. The window of reads began small, and each round reached new servers, and waited for their handshakes.

## Changes

| Change | Measured by | Before | After |
|---|---|---|---|
| A window of lookups holds whole shards, and bytes bound it instead of 256 files. Windows of consecutive paths had cut every pack, and confirmed every shard, once each | Reads of 1,000 files in 32 packs; CPU s of the burst in object layout 2 | 67; 6.6 | 36; 5.4 |
| The servers of the first 32 reads, or of a stripe's rest, are dialed together | Round trips of `small`; `medium`; `tiles` | 19.5; 21; 28 | 17; 21; 26 |
| The batches in flight hold a quarter of the run, or 8 MiB, until their files are written | Sum of the burst's peak resident sets, GB | 1.74 | 1.64 |
| The final check lists each directory, instead of a stat of each file | System calls for each file. The stats were 5.6% of `tiles`, all of it serial | 8 | 7 |
| Slow writes of a pack's files become concurrent. In layout 3, a small run has 13 packs, and would have had 13 concurrent syncs | Sequential syncs for 64 files, with 15 free slots. A real disk showed no difference beyond the noise | 64 | 8 |
| Small files are written through bare descriptors on ext4, XFS and tmpfs | CPU s of `tiles` | 1.14 | 1.03 |
| The leaders are dialed while a large manifest is read | Of 8 batched lookups, those that wait for no handshake | 4 | 8 |
| A pack of up to 4 MiB is one read, so parity can replace a slow server without further requests | Reads of `medium`; `tiles`. The CPU time did not change | 380; 1,063 | 358; 952 |
| A command takes buffers from 32 KiB on from the arena, instead of from 128 KiB | Sum of the peak resident sets, GB | 1.38 | 1.22 |
| Storage servers take fragments from an arena of 32 MiB | Their page faults in a first; a second burst of publishes | 177,000; 113,000 | 79,000; 29,000 |
| | Their CPU s in those, two runs each | 7.2, 6.0; 5.5, 5.3 | 5.2, 4.9; 5.0, 4.9 |

With the other changes of this release, `small`, `medium` and `tiles` take 13, 17 and 22 round trips. In a bucket of layout 2, a single download took these CPU seconds:

| | `small` | `medium` | `reads` | `tiles` | Burst, three runs |
|---|---|---|---|---|---|
| v0.5.0 | 0.106 | 0.32 | 0.30 | 1.19 | 5.3, 5.3, 5.3 |
| Now | 0.080 | 0.19 | 0.23 | 0.97 | 4.9, 4.0, 4.9 |

The quarter costs a single run up to three round trips on a long link, which the earlier dialing offsets.

## Why they are safe

The [argument for batched reads](batched-reads.md#why-it-is-safe) holds unchanged: only the order and the grouping of lookups and reads differ.

1. **The order of lookups.** Each key is linearizable by itself, and is compared with the manifest. A stale bucket ID could only group the keys badly. Callers that read no content keep the order of paths.
2. **Concurrent files of one read.** They share only the fetched bytes, which nobody changes, and which are released after the last goroutine has ended. After a failed fetch the files stay sequential, since each then sends its own requests.
3. **Bare descriptors.** The file is created beneath the staging directory with the same flags, and synced through the descriptor that wrote it, unless a `syncfs` follows. `sync-of-small-file` is the mutant. Any failure to create it leaves the file to the general path.
4. **The final check** still follows the last sync. A file that no listing shows gets its stat, so an error of a listing or a normalized name cannot fail or pass the check.

**With 3,000 clients and 256 shards,** a run of up to 65,536 files has each shard confirmed once, instead of once for each window, unless that shard's files exceed a window.
A client dials at most 32 storage servers ahead for a window, and all leaders only if its manifest has 8 KiB for each of them. A storage server keeps at most 32 MiB for its arena.

A reviewer (a model) has read these arguments and the arena, and found no error, also with a build that overwrites each released buffer.

## What failed

| Attempt | Result |
|---|---|
| Slabs of huge pages for all small buffers (`710ec108`) | The burst had 108,000 page faults instead of 213,000, and took 8% less CPU time. But on the fleet, the zeroing of huge pages was 15% of a download: fresh bytes count there, not faults. The arena replaced them |
| Huge pages for the whole heap of each run | 5% less CPU time for the burst, but 9% more for `small` |
| A larger idle buffer in place of a new one | 1.46 GB instead of 1.64. The arena does better |
| An eighth of the run in flight, or 4 MiB | 0.1 GB less, no less CPU time, and four more round trips |
| A timer slack of 1 ms for commands | 15,000 context switches instead of 25,000, and no difference in CPU time beyond the noise. It would also delay the handoff of a processor in each sync |
| `GOGC=off` | No difference |
| A descriptor for each directory, to shorten the path walk | 16.0 µs for a file instead of 16.3 |

A wrong lead: the runtime's monitor thread was 20% of the storage servers' CPU time, because the test had started them without the [timer slack](small-operations.md#timer-slack) of `cpstore start`.

## What remains

Before the bare descriptors and the arena, these were the shares of the burst's samples: page faults 7 to 18%, depending on the hypervisor; writes into tmpfs 17%; AES-GCM, twice for each byte, 11%; handshakes 8%; creating inodes 7%; receiving 5%.
A key schedule for each file is 2% of `tiles`, and decoding the manifest 1%.

On a storage server, a publish spends 12 to 26% in `pwritev`, mostly for new pages of the cache, and 10% in `fdatasync`. Direct I/O would move the first part to the download that follows, and was not tried.
On the fleet a commit had 1.6 fragments, so a delay could save syncs, for a longer put.
