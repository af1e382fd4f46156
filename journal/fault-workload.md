# What the workload of the fault harness missed

v0.1.0 passed 13 million checked operations with four kinds of defect in it. Each time the workload never made the call, or the
checker excused the reply.

| Defect | Why it passed | Now |
|---|---|---|
| write IDs and versions across a re-created bucket | one bucket, never deleted | a key's history belongs to the bucket's name; `ErrBucketNotFound` is an observation of an absent key |
| invocation IDs of forked SDKs | every S3 write had an explicit write ID | sequences with derived IDs |
| one wrong clock | every clock refusal was excused, and most jumps lasted seconds | one clock stays wrong for many rounds and excuses nothing |
| the collector's limit for each shard | 2 to 6 shards, no hot key, gauges unread | 256 shards, a contended key, gauges against `fsck` |

## Decisions

**Writes that cannot be resolved.** A forked SDK's write in doubt has no ID that the harness knows, and may commit at any time.
Allowing open writes would make the checker's search exponential. Such writes therefore run one at a time on a private key, the
sequence ends at the first one in doubt, and the deletion of their bucket fences them before objects are counted.

**Finding the collector's limit.** It handled 4,096 fragments per shard, disk and 10 s, so failed conditions alone exceed 15 minutes
only above 369,000 fragments on one disk. That is too much for one seed. The gauges showed the same defect after 30 s of backlog.
With 16,384 puts that found it in 1 seed of 3, since the backlog of the other two was gone within the 30 s; 40,960 puts are used.
Real processes need a lease of 1 min for it: with 20 s the rounds are so frequent that the limited collector keeps up.
Under load `fsck` counts the writes in progress as orphans, so the comparison runs after the load, on an empty cluster.

**The upgrade test.** A command line per call would give each call a new map and new connections. Instead one small `net/rpc` server
is compiled against both releases of the client package, so one model checks long-lived clients of both. With the revision raised
after the first metadata server, the test fails: the last old server stops.

## Wrong guesses

- "Staged data never expires early" failed in 2 seeds of 32. A commit is also refused if its stripe uses a disk that has begun to drain.
- "One wrong clock delays no write" failed in 3 of 8 runs on real processes, whose faults begin 1.5 s after the cluster forms. Until the
  first comparison of the clocks, at 4 s, a leader cannot tell whose clock is wrong and made the client retry. That was a product
  fault: see [the first seconds](id-horizon.md#the-first-seconds).
- A bucket that was absent when the workload stopped kept a write from being resolved until its ID expired.

## Found in the fixes

- A gateway that restarted with a wrong clock answered correct clients with 403 until it had learned the cluster's time (5 seeds of 32).
- A flipped bit in a disk's `FORMAT` went unnoticed until the next start, which then failed for the whole server.
