# TCP settings

## Problem

On separate machines with an MTU of 60,000, the get p99 was 51 ms with the kernel's defaults (BBR, slow start after idle) and 30 ms with Cubic and no
slow start after idle, in one pair of runs. Only loopback sockets chose their congestion control.

## Measurement

Two network namespaces joined by a TUN relay with 3 ms round trips. Each connection fetches 32 KiB twice a second from a server that takes 1 ms. Medians of 120 exchanges, in ms:

| MTU | BBR | Cubic or Reno | The same without slow start after idle |
|---|---|---|---|
| 1,500 | 5.3 | 8.3 | 5.0 |
| 9,000 | 4.8 | 4.8 | 4.9 |
| 60,000 | 4.8 | 4.8 | 4.8 |

Cubic for every socket would therefore be wrong. Slow start after idle has no socket option and does not apply to BBR, so at an MTU of 1,500 it would add a round trip to each fragment.

## Decision

Sockets select Cubic, or Reno without the privilege. A connection returns to the system's choice if slow start after idle is on and ten segments hold less than
64 KiB, and the node then reports the sysctl. The unloaded relay does not reproduce BBR's tail, so the gain rests on the runs above and in [fleet](fleet.md).

## Failed: fewer ACKs

With a large MTU, an exchange on a sparse connection is three packets under every setting: request, reply, and the client's ACK. Clearing `TCP_QUICKACK` after each request
lets that ACK wait 40 ms for the next request, which seldom comes so soon. With 64 clients at 400 ops/s, they sent 1.86; 1.84; 1.86 packets for each one received, against
1.94; 1.89; 1.92. That is 2% of all packets, for a system call and a kernel timer for each request. It was not kept.

## The minimum retransmission timeout

While one of six metadata servers lost 20% of the packets that it received, the longest operation often exceeded 2 s. Linux waits at least 200 ms before it
retransmits, and doubles that, so four losses of one segment stall a connection for 3 s. The control group needs about 10 s to move that server's leaderships.

Each sample is the longest operation in one such fault of 12 s, at 1,000 operations a second on 30 storage servers. The machine was shared, at a load average of 100 to 200.

| Build | Faults | Median, s | Worst, s | Above 2 s | Failed operations |
|---|---|---|---|---|---|
| v0.4.0 | 8 | 3.3 | 7.0 | 7 | 60 |
| with [tunnels](tunnels.md) | 8 | 1.7 | 3.6 | 3 | 0 |
| and `TCP_THIN_LINEAR_TIMEOUTS` | 16 | 1.7 | 3.6 | 5 | 31 |
| and `TCP_RTO_MIN_US` of 50 ms instead | 24 | 0.9 | 3.1 | 2 | 0 |
| and both | 16 | 0.9 | 1.7 | 0 | 0 |

Sockets set the minimum of 50 ms, which exceeds a delayed acknowledgement. Linear timeouts gained nothing alone. With the minimum, 8 faults that ran beside
those 16 had a worst case of 1.3 s without them, so they were not kept. Without loss, two runs retransmitted 647 and 395 of 3.2 million segments, against 612 and 494 before.
The option needs Linux 6.15. Its effect on a congested fleet has not been measured.
