# The control group replicates deltas, not requests

Measurements are from a shared 32-core AMD EPYC VM with a load average near 30.

## Problem

The map changes for a dozen reasons. Some depend on heartbeats, which only the leader has. Every request can be retried, or arrive again minutes later.

## Options

| Option | Assessment |
|---|---|
| One log command per request, evaluated in `Apply` | Not built. Every validation rule becomes part of the replicated format, so two versions that differ in one rule diverge during a rolling upgrade. |
| The leader evaluates requests on a copy of the map and replicates the changed records | Chosen. `Apply` is a compare-and-swap on the epoch. It costs a ReadIndex round and a copy of the map per batch. |

The copy is deep and the delta is found by comparison, so no code has to remember to mark a record as changed. `BenchmarkIdleSecond` (heartbeats, status, copy, plan and comparison; no RPC; 12 disks a server; three runs):

| Storage servers | Leader CPU per second | Encoded map |
|---|---|---|
| 240 | 3.0 ms | 184 KB |
| 1,000 | 10.3 to 12.0 ms | 723 KB |

That is linear and about 1% of a core, so copy-on-write was not worth its risk.

## Delayed duplicates

A random ID per process start makes a retried registration idempotent, but cannot order two starts. A registration that a dead process sent, and that was never applied, would be accepted after its successor's and drain the new disks. A list of retired IDs misses exactly that case, a clock is not allowed, and a counter on disk is lost with the disk. So registration is a compare-and-swap on the previous start ID. A live process learns the present value from the refusal and tries again; a dead one cannot.

A request ID in the bucket record covers duplicates of a *successful* creation only. A duplicate of a *refused* creation or deletion leaves no record, and could succeed much later. Both requests therefore carry the epoch at which the call began.

## Fan-out

| Change | Without | With |
|---|---|---|
| Wait 200 ms after an epoch that registered a node (1,000 registrations in 2 s, simulated network without latency) | 1,001 epochs | 11 epochs |
| Encode a delta once per epoch and audience (`BenchmarkSendMap`, complete map of 240 servers) | 345 to 397 µs per watcher | 3.4 to 3.8 µs |

A client sees only the buckets that it has a grant on, which would seem to need one encoding per key. Protobuf decodes a concatenation as a merge, so the shared bytes are followed by the few buckets of that key.

## Known cost

Tombstones make a delta a simple filter by epoch, but only those of buckets are ever dropped ([bugs](bugs.md)). A cluster can create 10,000 access keys in its lifetime.
