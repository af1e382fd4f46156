# Reaching a leader through a replica

## Problem

A leader that only clients could not reach kept its shards, since its replicas and the control group saw no fault. With 6 metadata and 30 storage servers
at 1,000 operations a second, a 12 s fault of that kind failed 1,740 operations, and the longest took 14.5 s.

## Options

| Option | Verdict |
|---|---|
| Clients report the leader, and it hands over | Rejected, not built. One client's broken link would move the leaders of all, and two clients with different faults would move them back and forth. |
| A replica forwards each request under the node credential | Rejected, not built. The leader would need the caller's key for access classes, grants, queues, memory budgets and revocation. The replica would have to relay partial replies and cancellations, and to classify each lost call. |
| A replica forwards the connection's bytes | Chosen. No handler changes, so every present and future method works, in about 200 lines. |

A tunnel has an address of its own, which the router caches as the leader's. Commits, lookups, listings, waits, watches and heartbeats use that cache already.

## Safety

The client and the leader run their usual handshake through the tunnel, so the forwarder is one more network path, which may delay or drop.

- **Identity.** The leader verifies the client's key itself. It takes only the client's host from the forwarder, and only from a node, as it does from a gateway.
- **Outcomes.** The client's connection decides between `UNAVAILABLE` and `OUTCOME_UNKNOWN` by the same rule. A proposal deadline is on the leader's clock.
- **Abandoned requests.** The client's reset makes the forwarder reset its own connection. A forwarder that is paused, or blocked for up to 5 s in a write,
  can still deliver such a request late, as a paused leader can run one late. Its outcome was reported as unknown.
- **No loops.** The forwarder dials directly, and the target refuses a further tunnel on that connection.
- **No open proxy.** Only an authenticated key gets a tunnel, and only to a metadata server in the map.

## Cost

A follower names a dead leader for up to 450 ms, and a client notices the silence after 300 ms. The client waits 250 ms more before it opens a tunnel, so a
server that is down normally causes none, at any cluster size. A tunnel takes three handshakes, and two descriptors, two goroutines and 32 KiB of buffers at the forwarder.
A control leader that is cut off from 1,000 storage servers causes 1,000 tunnels for each replica that they ask. An idle tunnel stays open, like any connection.

## Results

The same cluster, on a shared 32-core machine at a load average above 50. One run of each build:

| Fault of one metadata server | Before: failed; longest, s | After |
|---|---|---|
| cut off from the clients | 1,740; 14.5 | 0; 0.75 |
| killed | 0; 0.56 | 0; 0.31 |
| paused | 0; 1.41 | 0; 0.48 |

The last two rows show only that a failover has not become slower.

## Limits

- A watcher that sends nothing else notices a silent leader after 15 s, since it sends no pings.
- A group with one replica has no forwarder.
- A tunnel bypasses a test's fault on one link. Simulated clusters forward as real ones do, and [the tests](loosened-tests.md) that need such a fault use `simcluster.RefuseTunnels`.
