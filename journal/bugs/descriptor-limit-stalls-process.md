# A process past its descriptor limit stalls long after a spike

**Open.** Found by a tester (a model). 3,000 clients in one process need 33,000 connections, and had 8,192 descriptors. They sent 200 puts a second without a failure, and then 2,000 a second for 5 s.
In one run, 88% of the puts of the next 60 s failed; in another, 79%, 32% and 2% in successive 15 s. In a later run, only one put failed from 30 s after the spike. The errors call healthy servers silent. With 1,200 clients or fewer, the process recovered within 30 s.

**Cause.** In a goroutine profile, 40,000 goroutines waited for `socketCache.mutex`. If no connection is idle, `takeIdleConnection` visits each one twice under that mutex, up to 20 times for each dial.
A new connection needs the mutex before its handshake, and a failed one before it closes its descriptor. So handshakes time out, and each new dial lengthens the wait. That is not the only cause:

| Attempt | Result |
|---|---|
| Bound the search for an idle connection | The convoy on the mutex remains. |
| Also split the cache into 64 partitions, skip a locked one, and close a socket before its removal | The convoy ends, but 1,667 of 3,000 puts still fail. 7,500 concurrent dials hold every descriptor. |

In the first CPU profile, `hedgeStragglers` and `pickDisk` took half of the time. Neither attempt was kept.

**Not tried.** A bound on the concurrent dials of the whole process, whose wait does not count as a server's silence.

**Test.** The scenario `limits/descriptor_limit_stalls_process`, which is expected to fail.
