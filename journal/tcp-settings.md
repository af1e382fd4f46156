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
