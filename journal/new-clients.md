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

| Option | Decision |
|---|---|
| Prefer connected servers | Not built. Reads connect a client to the servers of popular objects, which would then fill faster. |
| A random set of servers for each client | Not built. It needs its own rules for racks, zones, classes and free space, and a fallback when they fail. |
| Repeat the picker's random numbers | **Kept.** Each fragment index has a seed. A pick has the same distribution and rules as before, and an excluded disk is followed by the next draw. |

The subset does not depend on what is written, so the expected use of each disk is unchanged. It serves only 4 stripes a second: if 3,000 busy clients each used five of 240 servers,
a server would have 62 ± 8 of them, and the busiest a third more than the mean. Replacements and hedges go to any server, as before.

## Failed

P-256 instead of X25519 in the hybrid key exchange has assembly in Go. In three alternating runs of `BenchmarkConnect` on a shared machine, a resumed handshake took
1,223 to 1,385 µs against 1,350 to 1,438. That did not justify leaving Go's default.
