# A process past its descriptor limit stalled long after a spike

Found by a tester (a model). 3,000 clients in one process need 33,000 connections, and had 8,192 descriptors. They sent 200 puts a second without a failure, and then 2,000 a second for 5 s.
In one run, 88% of the puts of the next 60 s failed; in another, 79%, 32% and 2% in successive 15 s. In a later run, only one put failed from 30 s after the spike. The errors call healthy servers silent. With 1,200 clients or fewer, the process recovered within 30 s.

**Cause.** In a goroutine profile, 40,000 goroutines waited for `socketCache.mutex`. If no connection is idle, `takeIdleConnection` visits each one twice under that mutex, up to 20 times for each dial.
A new connection needs the mutex before its handshake, and a failed one before it closes its descriptor. So handshakes time out, and each new dial lengthens the wait. That is not the only cause:

| Attempt | Result |
|---|---|
| Bound the search for an idle connection | The convoy on the mutex remains. |
| Also split the cache into 64 partitions, skip a locked one, and close a socket before its removal | The convoy ends, but 1,667 of 3,000 puts still fail. 7,500 concurrent dials hold every descriptor. |

In the first CPU profile, `hedgeStragglers` and `pickDisk` took half of the time. Neither attempt was kept.

**Fix.** Three invariants were missing.

| Invariant | Mechanism |
|---|---|
| An eviction takes amortized constant time | A search drops each connection with a call from its list, and the end of the last call returns it. |
| A full cache runs a bounded number of handshakes | 128 slots for the process, in arrival order. A handshake holds one for 300 ms at most, so dead servers block nothing. A dial whose calls have all ended is dropped. |
| A local wait is no silence of the server | The liveness monitor starts with the dial, and each try without a descriptor resets it. A call that ends in the queue names the descriptor limit. |

A dial without a descriptor also keeps trying for as long as other connections release theirs. A process below three quarters of its limit never waits.

**Result.** In the scenario above, on four cores of a busy machine, 18,196 of the 19,000 puts from the spike on failed before the change, and none afterwards. The slowest put took 16 s, and 15 s after the spike 0.6 s.

**Cost.** Each dial takes the cache's mutex three times instead of twice. A call takes it only if a search has visited its connection.

**Tests.** `TestFullCacheBoundsDialsAndPassesSilentServers` and `TestWaitForReplacementSlotIsNotAttributedToServer`.

A second run, and its control with 1,200 clients, had too little processor time for even the ordinary load, and showed nothing. The errors then still called servers silent: a handshake gives up its slot after 300 ms, so a starved process keeps adding them.

A reviewer (a model) has read the fix, and found no fault. On four cores no put of the scenario failed. On two, which could not serve the ordinary load and where the disks also filled, 1% failed.
