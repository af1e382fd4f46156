# Connections by the size of a run

## Problem

On 240 storage servers a publish opened 243 connections to them and a download 197, even for 10 MB. Handshakes were 29% and 45% of those servers' CPU time.
A handshake costs a client about 1 ms and a server 0.6 ms. The [write subset](new-clients.md#the-subset) covered only 8 small stripes.

The counts and CPU times below are from 240 storage and 16 metadata servers on one busy machine, with TLS and the shapes of `tools/mainjob`. `strace` counted the connections.

## Placement

| Option | Decision |
|---|---|
| The publisher derives a set of servers from the run's size | Not built. It needs an argument through every layer, and other rules for `--until`, the mirror and a resumed publish. |
| A hash of the run's prefix selects the servers | Not built. It has the same needs, and a download learns the disks from its lookups anyway. |
| Rotate the subset's seeds by bytes | **Kept.** Each fragment index keeps its server for 2 MiB, so S stored bytes use about max(k + m, S / 2 MiB) servers. |

Each pick still has the picker's distribution and passes its rules, so machines, racks, zones, classes and free space need no new code. Hedges and replacements continue the same sequences of draws,
and so share their spare servers, [until a backoff](bugs/retry-draws-overloaded-disk.md). After twice as many stripes as there are servers, a busy client writes to random ones.

| Connections to storage servers: publish; download | `small`, 10 MB | `medium`, 62 MB | `reads`, 134 MB | `tiles`, 199 MB |
|---|---|---|---|---|
| `a48e7175` | 230; 156 | 240; 239 | 265; 174 | 251; 246 |
| Rotation by bytes | 20; 14 | 59; 47 | 74; 69 | 128; 107 |
| Also object layout 3 and the readers' preference | 13; 12 | 79; 56 | 90; 76 | 167; 122 |
| Also one connection for the first 4 MiB | 12; 9 | 41; 31 | 49; 44 | 113; 97 |

These are single runs; repetitions of `reads` differed by up to a third. With its 16 and 10 metadata connections, `small` has 28 and 19 in all, instead of 246 and 172. A file of 1 GiB has 192 and 224, with or without the subset.

### What it costs

The picker and the subset placed the stripes of the fleet's burst, 640 runs on 48 machines with 5 servers each. Medians of 15 bursts:

| Bytes for each server | Servers of a run, mean | Busiest server / mean | Busiest machine / mean (worst burst) | Busiest machine's share of a `small` run's data | Servers that share a stripe with a given one |
|---|---|---|---|---|---|
| One fragment | 152 | 1.21 | 1.06 (1.09) | 5.5% | 235 |
| 1 MiB | 50 | 1.24 | 1.08 (1.13) | 12.5% | 235 |
| **2 MiB** | 32 | 1.32 | 1.09 (1.14) | 12.5% | 230 |
| 4 MiB | 20 | 1.40 | 1.13 (1.18) | 12.5% | 214 |
| 8 MiB | 13 | 1.62 | 1.16 (1.27) | 12.5% | 182 |

- **Balance.** The busiest machine has 3% more bytes. The deviation shrinks with the square root of the stored bytes.
- **Hot runs.** Eight machines hold a small run's data fragments, so their links carry 2.3 times fewer simultaneous downloads of it, by calculation. [Caches](hot-objects.md) begin only at 256 blocks a second
  for each fragment, and a server has about 12 fragments of such a run. No load with that many readers was measured.
- **Repair** reads from nearly as many servers, after this one burst already.
- **Stalled servers.** With two machines paused, 16 publishes took 0.47 to 1.01 s, and 16 with random placement 0.66 to 1.22 s. A stalled server meets fewer runs, but every stripe of those.

## The other changes

| Change | Its own gain |
|---|---|
| Small and large transfers share a server's first connection for 4 MiB | `medium` publishes with 46 connections instead of 66 to 79. A client with only large transfers opens no further one. |
| A client's first reads of small stripes take any k fragments, from connected servers first | With 175 packs, `small` downloads with 110 connections instead of 155 if they are placed at random, and with 10 instead of 15 otherwise. It ends after twice as many reads as there are servers, since it costs decoding. |
| A publish fetches the map during its scan, and then dials up to 16 leaders and its first storage servers | No dial starts later than the first request (`TestPublishDialsItsServersDuringItsFirstRequests`). Two rounds of handshakes leave the sequential path, for up to three unused connections. |
| A client polls the map at connected servers, and pings only after the poll is overdue | An idle client has 2 connections instead of one more every 3 s, and one round trip in 3 s instead of two. It leaves a silent server after 3.8 s instead of 2.3. Every 20th poll may go to any server, in case both are cut off. Nodes poll as before. |
| `publish`, `download` and `rm --recursive` use one processor while the machine has more runnable threads than cores, unless the run is large | `small`: 85 ms of CPU time instead of 99 to publish, and 80 instead of 83 to download, as medians of 25 alternating runs. |

## Storage machines with steal time

With fewer handshakes, the slowest storage machine set the pace of a burst on the fleet. With 44% steal time it received as many fragments as the others, and its writes waited 311 ms instead of 17.

| Option | Decision |
|---|---|
| A client leaves a machine after one late write | Not built. A run of 62 MB draws 41 servers on 48 machines, so it meets each about once, and sends most of a server's 2 MiB before the first answer. |
| Dial spare servers, and use the fastest | Not built. It adds handshakes, whose duration on a saturated client says little. |
| Heartbeats report the write queue's delay | Not built. It would cover physical machines too. But it vanishes once the load has moved, is absent between bursts, and is high on every hard disk. |
| Heartbeats report the steal time | **Kept.** In two bursts of publishes, each of the 15 machines with under 7% idle time had 16 to 46% steal time, where the median was about 11. The worst ones had about 20% before the burst. |

The picker skips a drawn server with a probability of 1.25 times its recorded steal time, at most 0.75. A lower weight would have shifted every client's subset. A read of a whole stripe takes parity instead of a server with 30% or more.
Both are preferences: no rule of placement or verification changes, and a stripe that needs such a server gets it.

The map changes at most once a second, and only if some server's steal time rises by 15 points, or falls at one of the updates of free space. Without steal time it never does.
A disk that is avoided for long fills more slowly, until its free space raises its weight.

**The gain on the fleet is not measured here.** In one simulated download of 1,000 files in packs of 1.2 MB, only 16% of the bytes were read as whole stripes, since a joined read ends at 1 MiB.

## Failed or rejected

| Idea | Result |
|---|---|
| Grow a handshake's stack in one step | 6% less in `BenchmarkConnect`, but 37.3 ms against 36.8 for `ls`: a new process faults more pages in. |
| Huge pages for the heap of every run | A third fewer page faults, but only 1% less CPU time, after the collection that the advice needs. |
| A cheaper process start | It takes 15 ms, of 65 to 85 for a small download. Package initialization is 42% of that, mostly in dependencies, and no package has over 2.5%. Only a separate client binary would remove it. |
| X25519 alone in resumed sessions | ML-KEM is about a fifth of a client's handshake, so 5 ms of a small command. Those sessions would lose [post-quantum forward secrecy](short-handshake.md#rejected). |
| Dial every seed before the first map | It would save `rm` two round trips, but no session could be resumed yet, and the clients' CPU is the bottleneck. |

## Review

A model that had not written these changes read the argument, and ran real processes with paused, killed and full servers, revoked keys and a mock steal time. It found no unsafe case, and two defects, which are fixed:
[retries drew the same overloaded disk](bugs/retry-draws-overloaded-disk.md), and each change of a server's steal time logged `node changed`.

The runnable threads are those of the whole machine, and the cores those of the process. So a command that is pinned to a few cores of a busy machine also uses one processor: a run of 240 MiB then took up to 1.5 times as long.
