# A metadata server that loses packets

## Problem

While one of six metadata servers lost 20% of the packets that it received, the put p99 of each second was 100 to 290 ms for 10 s, against 5 to 12 ms before
(1,000 operations a second, 30 storage servers, TLS, eight cores of a shared machine). The control group did mark it [slow](placement-by-load.md#slow-servers), but only after
2 s of probes, a median of 9 heartbeats and 4 planning steps. Those heartbeats, and the map that answers them, cross the lossy link too.
Afterwards each commit of its groups could still wait 5 ms for its vote, before the leader asked the witnesses.

## Options

| Option | Decision |
|---|---|
| Shorter filters in the control group | Not built. They would still depend on the lossy server's heartbeats, and it may lead the control group. |
| The kernel's retransmission counters | Not built. The loss of incoming packets shows at the senders, the simulations have no such counters, and pauses would need a second rule. |
| Followers vote a leader out | Not built. One follower with a bad link could then depose healthy leaders. |
| The server compares its own links with what its peers report of theirs | **Kept.** [The rules](../docs/internals/formats/raft.md#degraded-servers) use the existing probes, and no new message. |

A server demotes only itself, so a bad observer can only make one server give away its leaderships, and only if most of that server's links are late.

- **The existing tail of 32 probes does not show persistence.** The probes that wait during one pause all arrive late, and fill it for 2 s. Slots of arrival time count them once.
- **The first version compared equal statistics.** When all three servers lost 20%, one of them took itself for an outlier in about half of the simulations: a stalled link
  yields no sample, and the medians of so few are noisy. Peers now report a higher rank, in which a silent slot counts as late. Then none of 40 did.
- **The limit has a price.** A server that has recovered counts toward it for 15 s more. In one run the next server began to lose packets 8 s after the first had stopped, and waited 7 s.
  Without the limit, a hot shard that overloads each of its leaders in turn would leave all groups on the last one.

## Results

The put p99 of consecutive seconds in ms, with the load above, on eight cores of a very busy shared machine. No operation failed, and only the lossy server became degraded.

| Loses 20% | Three seconds before | Around the onset, and after it |
|---|---|---|
| A metadata server | 21, 20, 24 | 24, 87, 120, 30, 21, 23, 21, 25, 30, 50 |
| The same, again | 48, 21, 87 | 87, 97, 95, 18, 35, 23, 23, 21, 38, 28 |
| A storage server | 23, 15, 19 | 19, 20, 21, 17, 19, 26, 28, 17, 25, 28 |

## Safety

Two things change. A leader starts Raft's ordinary transfer for one more reason. And it sends a quorum's responses to the witnesses at once, instead of after 5 ms, as it does while a voter is down.
A response still counts only if it is unanimous or witnessed. No vote, quorum or read rule reads the flag, so any value of it is safe. The harness has the fault as `packet-loss`.

The work is proportional to a server's Raft peers, whatever the number of storage servers. A degraded server costs the witnesses as many requests as one that is down.

## Storage servers and witnesses

They were left unchanged. A poll asks all witnesses and ends at a quorum, and clients hedge around a late storage server and then avoid it.

## Review

A model that had not written 89a8f6c2 read it, and found it safe. The flag selects the targets of transfers and the time of a request to the witnesses, and no tally reads it.
On real processes, one of six servers with 20% incoming loss was degraded within 3 s. None was with all six lossy, with a slow disk, or in a saturating load on a busy machine, and no history had a violation.
It found [two faults in the choice of successors](bugs/slow-server-keeps-degraded-groups.md), and these limits, which remain:

- With 20% outgoing loss, the persistent delay is near the threshold. One of two runs detected it after 14 s, and in the other the slow mark came first, after 13 s.
- Six servers form two sets of three peers, so the limit is one server in each. A second lossy one kept its groups, with a put p99 of 80 to 620 ms.
- A server at a round trip of 30 ms is always degraded. When a near peer then lost packets, the p99 was 1 to 2 s until elections moved its groups, as it was before 89a8f6c2.

It did not check a rolling upgrade, membership changes or full disks beside a degraded server, other than by reading, nor more than six metadata servers.

## When all servers are starved

The handover began five times on [busy hosts](fleet-comparison.md#a-metadata-machine-down) without packet loss. To look for a cascade, a simulation stalled every metadata server's network repeatedly for 90 s, with 20 ms between stalls, under 10 puts a second.
Each server drew a new mean stall every 2 to 9 s. The table has the range of three seeds, with the detector and without it.

| Servers | Mean stalls, ms | Degraded at once | Put p99, ms | Without | Longest put, s | Without |
|---|---|---|---|---|---|---|
| 3 | 40 | 0 | 166–188 | 176–188 | 0.2–0.3 | 0.2–0.3 |
| 3 | 2, 60 or 150 | 1 | 465–1,394 | 345–1,404 | 1.2–2.2 | 1.0–2.2 |
| 3 | 2, 100 or 500 | 1 | 5,218–10,770 | 5,399–11,169 | 6.3–13.5 | 6.3–13.4 |
| 6 | 40 | 0 | 154–173 | 154–176 | 0.2–0.3 | 0.2–0.3 |
| 6 | 2, 60 or 150 | 1–2 | 405–760 | 375–511 | 0.8–2.0 | 0.5–2.0 |
| 6 | 2, 100 or 500 | 1–2 | 4,491–6,245 | 4,550–7,496 | 6.9–12.4 | 7.2–11.7 |

Equally slow servers never became degraded, the limit of a third held, and the long stalls are the same without the detector. It did not help either. So nothing was changed.
With the longest stalls, 30 puts failed in one run with it, and 6 in one without; their errors were not examined. The simulation stalls no timers, unlike a starved process.
