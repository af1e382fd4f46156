# Bottlenecks on the way to 240 servers

In the order in which they appeared. The machines and the final figures are in [scale](../docs/reference/scale.md).

## 1. Nothing, at first

240 and then 1,005 storage processes on 15 machines started from one inventory, registered within 20 s and idled cheaply.
Registrations were already batched into few map epochs, and heartbeats never enter the log.

## 2. The handshake storm poisoned the measurement

The first run on 180 machines (960 cores) offered 190,000 ops/s, delivered 132,000, and reported latencies of 12 to 20 s. At 130,000 offered,
the median was 104 ms but the p99 6 s. 3,000 new clients open 756,000 TLS connections, and the open loop carried the queue from those seconds
through the whole run. The generator now drops the warmup's backlog when the measurement starts. The handshake itself stays: without the
post-quantum key exchange it would be only a quarter cheaper.

## 3. Wrong guess: too few cores

No role was above 75% CPU in that run, and 48 generators with a bucket each, so with no common hot key, reached only 158,000 ops/s at a
kernel round-trip time of 40 ms. That pointed to the virtual network, and the next cluster got 1,488 cores to spread over more hosts.
It did *worse* on `peak`: 107,000 to 111,000 ops/s. Two different limits had been mistaken for one (5 and 6 below).

## 4. One server received the whole tail of a repair

With 30 servers, two on each machine, a repair did 95% of its work in 21 s, and then crawled at exactly one server's `repair_rate`. The other
server on the dead one's machine is a valid target for every affected stripe, while any other server is valid for only about 3 in 10. So it
received three times its share, and its queue ended up holding every slot. Each rebuild now takes the least busy of four random valid
targets. In `TestRepairDoesNotQueueOnOneServer` that server's share fell from 18–21% to 8%, where 7.7% is fair; on the machines, the tail vanished.

Excluding busy servers from the pick, the first version, was dropped before it was measured: it would have overridden the spread over racks.

## 5. The leader of the hottest key

Under Zipf 1.1 over 20,000 keys one key takes about 14% of the gets. At 240 servers staging had a p99 of 224 ms while deletes, which touch
only metadata, had 1.5 s. So one metadata server was the queue.

| On 16 metadata machines at 116,000 ops/s | The hot key's leader | The other 15 |
|---|---|---|
| TCP segments per second, in and out each | 150,000 to 160,000 | 51,000 to 106,000 |
| The machine's single network tunnel thread | 99% of a core | 50 to 68% |
| Kernel round-trip time, median | 122 ms | 6 to 23 ms |
| cpstore | 3.1 of 8 cores | 1.5 to 2.4 |

The limit is packets on that machine, not cpstore's CPU. The `GOMAXPROCS` governor was a suspect, but turning it off gave 116,000 ops/s against
107,000 to 111,000, within what these machines vary. The earlier 180-machine cluster had reached 132,000 to 160,000 with a tunnel thread at
100% too, on older code and other hosts; that difference was not explained.

With thousands of clients, no two lookups share a packet, so batching on a connection cannot help.

**Tried: a relay** (`98cfe78`, removed by the next commit that touches it). A client sent the lookups of a key that it had read within the last second
to a random metadata server. That server kept one lookup per key in flight to the leader, and a call joined only one that was not yet sent, which keeps
reads linearizable. It costs a round trip. On a third cluster (184 machines, 992 cores), alternating, closed loop at 24,000:

| | ops/s | Put p99, ms | Get p99, ms |
|---|---|---|---|
| direct | 122,728; 149,755; 147,503 | 1,073; 508; 518 | 1,130; 377; 362 |
| relayed | 127,609; 136,778; 142,890 | 745; 586; 467 | 795; 494; 408 |

No gain. On these hosts the hot leader was the queue only in the first direct run (delete p99 840 ms). In the third pair no metadata tunnel was above 81%, and
staging alone took 88 to 101 ms at the median: the network as a whole was the limit (6), and the relay's extra packets can only cost there. Which limit
binds first depends on the hosts that a cluster gets. The relay may pay on a network with bandwidth to spare, but that is unmeasured, so it is not shipped.

Not tried: lookups at followers, and balancing leaders by load instead of by count.

## 6. The network as a whole

Plain TCP from all 80 client machines to all 120 storage machines, 32 KiB per request and no cpstore, moved 15.5 GiB/s. The fleet's peak needs
15.3 GiB/s of fragments. So these machines could at best just carry it, with queues far above the latency limits. With a bucket for each
generator, the 80 rates added up to 224,000 ops/s; their windows were up to 10 s apart, so that sum is an upper estimate.

k = 4 for 64 KiB objects would cut the bytes of a put by 30%, but add packets, which are the scarcer resource here.

## Tried without a clear gain

Cubic instead of the default BBR, at 16,000 ops/s on 30 servers, one run each: get p99 55 → 41 ms, put p99 84 → 71 ms, medians unchanged.
The final runs use Cubic. `early_fetch` was not tried at scale, since it doubles the lookups at the server that was the limit.
