# One goroutine for many connections

## Problem

`peak` from 256 untuned clients in 8 processes cost about 710 µs per operation on 32 cores, against a target of 350. The clients used 400 µs of that, with
5.3 context switches per operation. In a profile on six cores with `GOMAXPROCS=32`, 94% of the time that clients spent waking threads was under the runtime's `injectglist`: the network poller
wakes one idle thread for **each** goroutine whose socket is readable. A channel send, in contrast, wakes none while another thread is looking for work.

Wrong guess: that the handoff from a read goroutine to its caller, timers and garbage collection were the cost.

## Decision

Sockets are also registered in an epoll instance of our own, for which one goroutine waits. It runs their readers in sequence. A reader that lacks data
returns and continues at its next event, also in the middle of a frame or a TLS record. An idle connection has no goroutine, and a short read saves the
`read` that would fail with `EAGAIN`. No process-wide setting changes.

| Risk | Answer |
|---|---|
| One core limits a process, or one client delays the others | After 500 µs, the rest of a batch of events moves to new goroutines. |
| Raft waits behind clients | Nodes' connections keep their goroutines, and the poller parks after each batch. |
| A handler delays the replies that its process awaits | A server's poller is separate from that of the pools. |
| A reader must wait for memory or for its peer | The connection gets a goroutine for good. So do bulk connections, and those with over 512 frames a second. |
| A handler blocks, against its contract | The first version then stalled all of a server's clients. Now a second goroutine starts the unhandled readers every 100 ms. |

The simulated network has no descriptors, so only `poller_linux_test.go` and the tests with real processes exercise the poller.

## Measurements

32 otherwise idle vCPUs, tmpfs, 4,000 keys, alternating runs of 4 s. CPU is in µs per operation.

| | ops/s | Machine CPU | Clients | Metadata | Storage | Context switches |
|---|---|---|---|---|---|---|
| Before (`7b490c0`) | 36,984; 36,667; 41,345 | 715; 729; 671 | 407; 414; 375 | 132; 133; 118 | 196; 203; 186 | 7.6 |
| Poller | 39,420; 43,335; 45,559 | 570; 553; 540 | 292; 281; 274 | 132; 124; 121 | 175; 169; 165 | 2.4 |

Profiles of the same load, on 32 cores that were already about half busy. Each cell is before; after, in µs per operation at 18,700 and 18,200 ops/s.

| | Clients | Metadata | Storage |
|---|---|---|---|
| Go scheduler, futexes and epoll | 136; 45 | 23; 21 | 44; 35 |
| TCP | 90; 93 | 30; 32 | 54; 55 |
| Files, other system calls and page faults | 18; 13 | 14; 17 | 65; 57 |
| Allocation and garbage collection | 47; 33 | 16; 16 | 12; 9 |
| Raft, the shards and Pebble | | 68; 63 | 2; 2 |
| Checksums, coding, copies and content | 45; 37 | 4; 4 | 5; 4 |
| Other Go code | 136; 113 | 21; 18 | 59; 48 |

Each of these was added to the poller alone, in the first table's rounds. All lie 2% to 6% below it and overlap each other, so none was kept.

| Variant | ops/s | Machine CPU |
|---|---|---|
| Sockets removed from the runtime's poller | 42,477; 44,869; 46,341 | 551; 537; 529 |
| Empty replies written by the goroutine that answers | 42,526; 44,486; 46,136 | 543; 540; 528 |
| One stack of buffers instead of `sync.Pool` | 43,487; 46,019; 45,700 | 534; 523; 530 |
| `GOGC=800` everywhere, which bounds the gain of fewer collections | 41,868; 45,919; 46,502 | 558; 528; 525 |
| No [Raft pacing](raft-packets.md) | 42,254; 45,307; 48,273 | 554; 537; 508 |

So pacing costs at most 5% to 7% of the throughput on loopback, and −1% to 4% when compared with the median of the other variants.

| Also tried | Result |
|---|---|
| A prototype in clients only | 636; 597 µs against 849; 698. With the servers too, 573; 544. A first round on a contended host had 899, 1,051 and 784. |
| Sleeping 200 µs before waiting, to collect events | 616; 606 µs against 573; 544, and 759 against 784 in that first round. |
| Blocking in `epoll_wait` directly | On six shared cores, twice the context switches in the clients. |
| Polling dense connections too | One shared client with TLS and 128 callers lost throughput in four of six simultaneous pairs, 9% in the median. With the limit of 512 frames a second it won four of six. |

At 1,200 ops/s on three processors, as in a fleet's generator, events arrive one at a time and the poller changes nothing: the clients used 493; 565; 485 µs against 465; 528; 529.

## Provisional replies

In that last shape, with TLS and round trips of 1.5 ms, sending a provisional fetch from the goroutine that reads the reply, instead of a new one,
lowered the clients to 468; 425; 417 µs, and their context switches from 5.1 to 4.3. Hedges and redirects now wait for the first read.

Clients also back off from provisional replies that arrive with their confirmation. There they are useful, so nothing changed (417; 434; 462 µs).
The gain under saturation was not measured; in `TestUselessProvisionalRepliesAreRarelyRequested` they fall from 1,000 to under 25.
