# Thousands of clients that start together

## Problem

3,000 new clients at one `peak-cold` operation a second each saw a p99 of 1.2 s, on 5 metadata and 30 storage servers with TLS, all on one machine of 32 cores.
From the fourth second on it was about 30 ms. In a profile of the first second, opening connections took 48% of the clients' processor time, and the cluster map 5%.
A handshake costs both ends together 1.4 ms if it is resumed, and 1.7 ms otherwise. Each client began with five full ones, and each put added up to five.

## Changes

| Change | Reason |
|---|---|
| Up to three seeds are dialed at once, instead of five | With four or five metadata servers, a first get takes one more round trip, as in larger clusters. A put dials its leader while it stages. |
| After three seeds, the next is asked after 200 ms instead of 25 | An overloaded client otherwise dialed every seed. Doubling the delay from the start made two failed seeds cost 77 ms, which a test forbids. |
| A subset of the storage servers for small writes | See below. |

## The subset

It now [rotates by bytes](connections-by-size.md#placement).

| Option | Decision |
|---|---|
| Prefer connected servers | Not built. Reads connect a client to the servers of popular objects, which would then fill faster. |
| A random set of servers for each client | Not built. It needs its own rules for racks, zones, classes and free space, and a fallback when they fail. |
| Repeat the picker's random numbers | **Kept.** Each fragment index has a seed. A pick has the same distribution and rules as before, and an excluded disk is followed by the next draw. |

The subset does not depend on what is written, so the expected use of each disk is unchanged. It serves only a light client: if 3,000 busy clients each used five of 240 servers,
a server would have 62 ± 8 of them, and the busiest a third more than the mean. Replacements and hedges go to any server, as before.

The first limits were 4 stripes a second, 32 at once, and a rotation after 16. One client then filled a nearly empty cluster so unevenly that some disks looked newly added,
and `TestAddedServerDoesNotKeepNearlyEmptyClusterRebalancing` moved 531 fragments. With one stripe in 4 s, 8 at once and a rotation after 4, it moves 28, the added disk's share.
The results below have the first limits. A client there writes three stripes on average.

A model reviewed the test of those limits with four mutants. The one without the rate limit failed in only one of three runs, since rotations alone reach about 12 servers. With a bound of 17 it fails in eight of eight.

## Failed

P-256 instead of X25519 in the hybrid key exchange has assembly in Go. In three alternating runs of `BenchmarkConnect` on a shared machine, a resumed handshake took
1,223 to 1,385 µs against 1,350 to 1,438. That did not justify leaving Go's default.

## Results

Three alternating runs of 15 s on an idle machine of 32 cores, before the allowance below. The candidate includes the other changes since v0.4.0.

| | v0.4.0 | With the seeds and the subset |
|---|---|---|
| Put p99, ms | 5,112; 1,262; 1,294 | 459; 885; 489 |
| Get p99, ms | 5,407; 1,073; 1,204 | 408; 602; 393 |

The medians are 0.38 and 0.34 of v0.4.0's, where the target is 0.25. The handshakes of the first two seconds remain the bottleneck: 80% of the operations are gets, which cannot choose their servers.
With 750 clients on eight cores of a shared machine, these two changes alone lowered the clients' processor time per operation from 3.2 to 2.9 ms. Their p99 was within the noise there.

## Hedges that dial

In the first second an operation opened about 4.4 connections to storage servers, and needed 2.6. A handshake outlasts the hedge delay, and the hedge needs a handshake too.
A request that opens a connection now gets 3 times the pool's last handshake more. In three alternating runs of those 750 clients, the storage servers accepted
17,156, 16,522 and 16,850 connections, against 17,893, 18,392 and 19,011. The machine was too busy to compare latencies: each variant had one run that never caught up.
