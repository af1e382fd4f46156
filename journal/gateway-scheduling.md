# Cheap requests on a saturated gateway

## Problem

In one fault run, HEAD requests had a p99 of 3 to 7 s. It reproduces without any fault: give a gateway one core, and let a
second access key send 128 uploads of 8 MiB.

No queue of the gateway held those requests. The Go runtime did. It runs goroutines in FIFO order, an upload whose socket has
data hashes for a whole time slice, and a HEAD enters that queue again after each network wait. The client's congestion
windows took the delay for slow servers, and refused the quiet key's requests too.

## Options

| Option | Verdict |
|---|---|
| A small semaphore for transfers | A stalled client holds its slot. Not built |
| A semaphore around each block's hashing | TLS and the copies happen inside blocking reads and writes. Not built |
| Admit a round of work, then `runtime.Gosched` | The run queue never empties, so the network is polled only every 10 ms. In the test, 5,800 empty blocks ran before a ready socket's goroutine |
| Admit a round of work, then wait for the runtime's network poll | Chosen: fewer than 4 blocks in that test. A pipe delivers the event |

## Gain

A gateway on one core with TLS; 9 other servers and both generators share three more. The quiet key offers 150 requests a
second. One exploring run of 6 s each, before the change below; [performance](earlier-figures.md#a-saturated-gateway) has steady-state runs.

| Other key's closed loop | HEAD; get p99 before, ms | After | Quiet key's failures | Other key's ops/s |
|---|---|---|---|---|
| None | 5; 6 | 5; 6 | 0, 0 | |
| 128 puts of 8 MiB | 4,948; 10,420 | 33; 53 | 818, then 0 | 20, then 33 |
| 256 gets of 8 MiB | 1,696; 3,064 | 22; 37 | 518, then 0 | 84, then 74 |
| 1,024 puts and gets of 1 MiB | 1,876; 2,982 | 27; 37 | 0, 0 | 416, then 341 |
| 2,048 of `peak` | 557; 868 | 35; 40 | 0, 0 | 3,354, then 2,718 |

## Cost

Short rounds put fewer calls into each write to a server. `peak` on four saturated cores fell from 6,051; 5,910; 5,690 to
5,179; 5,339; 5,282 ops/s. With one flow there is nobody to protect, so its rounds are now 32 times as long: 6,391; 6,568;
6,705 against 6,845; 6,526; 6,613 without a scheduler. With two flows the cost of about a tenth remains, at saturation only.

## A wait after the last byte

The first version gave the small operations of `mixed-size` a p99 of 360 ms on a saturated gateway, and a p50 of 10. The wrong
guess was the storage servers, because no delete was slow. A download whose last fragment crossed a block boundary queued once
more after it had sent everything, and its connection's next request waited for that. Deletes only ever follow puts.

In that closed loop the workers now wait in the transfers instead: at the same throughput, the median large get takes 930 ms
against 120, and the small p99 is 21 ms against 356.

## More processors than cores

An idle processor polls the network, so it starts the next round although the cores are busy. For a time a gateway on one core
got the four processors that were meant for storage servers. On a loaded machine, the HEAD p99 behind 256 uploads was then 40 to
75 ms, against 13 before. A `GOMAXPROCS` above the number of cores would have the same effect.
