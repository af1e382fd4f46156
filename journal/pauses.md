# Expired leases and intermittent pauses

## Restarting a get

A get that was paused for a whole read lease failed if its key had been overwritten, even before its first byte.

Restarting inside `Reader` until the first `Read` or `Info` was rejected: a program may call `Get`, overwrite the key, and then read.
So only calls that contain both the lookup and the first byte restart: `GetFile`, the new `GetTo`, and GetObject.

The gateway first repeated the request unchanged, on the argument that this equals a retry after a 503. That was wrong: a client does not
retry a request that it has abandoned. The restart reopened its read session, and its ranges through another gateway mixed two versions.
A restart now opens no session.

## Detecting short pauses

A metadata server that was paused for 50 ms in every 100 was never marked slow. That adds 12.5 ms to the mean round trip, and the limit was 40 ms.
It now reports the third longest of its last 32 round trips, to its median peer instead of its nearest, and the limit is 20 ms.
The factor of 4 over the servers' median is unchanged, and keeps a uniformly delayed cluster unmarked. These parts were not measured separately.

`bin/latency SlowServer/metadata-50 --capacity 10000 --keys 5000 --warmup 20s --count 3`: 3,000 ops/s for 30 s, alternately, on 8 cores of a busy machine.

| | get p99, ms | put p99, ms |
|---|---|---|
| mean | 55.0, 53.5, 53.0 | 56.1, 55.3, 54.8 |
| percentile | 6.2, 6.4, 4.7 | 7.7, 7.8, 5.8 |

Single runs, before the probe intervals were random: with pauses of 100 ms in 500, the get p99 fell from 90 to 3.2 ms; and `Normal/closed`, which
saturates every server, had 3 leader changes with either estimator.

Probes travel with Raft's messages, and a paused server causes fewer of those. At a fixed interval they also stay in phase with the pauses:
in a simulation with 143 puts a second, pauses of 50 ms in 100 and of 35 in 47 were missed. With random intervals, 10 of 10 runs detect both.

With 27 puts a second and pauses of 50 ms in 100, a multiple of Raft's tick, the server still stays unmarked. Maxima of 100 ms buckets did not
fix that and were removed (commit "Take the tail round-trip time from time buckets").
