# The rolling restart's load was refused on shared cores

`TestRollingRestartFailsNoOperation` once had 11 refusals for overload, on 2 cores that other jobs also used. Neither the store nor the test was changed.

**Cause.** No server refused anything in the reproductions. The test is an open loop of 300 operations a second, and its processes need about half a core,
or 0.8 during the restarts. With less, the client's queue keeps growing for over 3 s, and its limiter returns `ErrOverloaded`, as
[documented](../../docs/internals/admission.md#the-queue-bound). The slow operations spent milliseconds in the servers' queues and handlers, and seconds in transit,
while the client's threads waited over 8 times as long for a processor as they ran.

All runs used `taskset` on 2 cores of a loaded machine. A busy loop in its own scheduler autogroup has the weight of the whole test.

| Competing load | Cores that the test got | Runs that failed | Without restarts | v0.3.0 |
|---|---|---|---|---|
| the package `test/metadata` | 0.5 to 0.9 | 0 of 4 | 0 of 2 | 0 of 3 |
| `TestProcessCluster` | 0.4 to 0.7 | 1 of 5, with 6 refusals | | |
| 8 busy loops | 0.4 to 0.7, where measured | 1 of 4 | 0 of 1 | 1 of 3 |
| 4 busy loops in their own autogroups | 0.3 to 0.5 | 1 of 1 | 1 of 1 | 1 of 1 |
| 10 such loops | 0.15 | 1 of 1 | 1 of 1 | 1 of 1 |

**Not explained.** Some starved runs degraded more than their share of the processors predicts. With 4 such loops and restarts, the load took about 80 s
instead of 25 s and over twice the CPU time. The generator started operations a median of 23 s late, connections timed out, and 1,685 operations failed.
v0.3.0 behaved alike. Clients and servers shared the cores, so these runs do not separate a starved client from an overloaded cluster.

**Rejected.** A lower rate or `WithMaxQueueDelay` would let the test pass after a long stall during a restart.
