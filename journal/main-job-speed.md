# Bringing the main job near the limit

## Questions for a fleet

One machine has no latency, no slow hosts and too few cores for 640 publishers, 3,008 watchers and 240 storage servers.

1. With the new scan queues, where does the time of the [bursts](main-job-at-full-size.md) go, and does a command still fail?
2. What does it gain if a run's files share fewer shards?
3. How near the limit is the final code, beside v0.5.0 on the same machines?
4. Do watchers and downloads recover within 30 s after a power loss of all servers?

The cluster is that of the earlier table, since the costs in question grow with the numbers of servers and shards.
