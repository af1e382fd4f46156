# Comparing the replicas' state

A lost write in `9c4cb00` (`raft-membership.md`) left replicas with different rows at the same applied index, and nothing
noticed. The check must be cheap at 40 million objects per shard, and must find differences that predate it.

| Option | Verdict |
|---|---|
| Hash a whole shard at one index | Not built. At a tolerable read rate it pins a Pebble snapshot for many minutes, and a restart loses the work. |
| A running checksum of all writes, stored with the applied state | Not built. It is blind to older differences, and changes the applied state's format. |
| A sum of row hashes, updated by each write | Not built. Each overwrite and range deletion would have to read what it replaces. |
| A checksum of the writes between two log entries, plus one range of rows at each (kept) | The first is prompt and needs no storage. The second is complete, and holds an iterator for milliseconds. |

The leader's result travels in the next comparison entry, so there is no new message, and the log fixes the index at which
all replicas look. An applier shares one batch between many entries and groups, so the scan reads through a copy of it.

The write checksum demands more than equal state: equal writes in equal order, whatever a replica has cached.
`TestShardAgreesWithModel` now checks that against a follower that reloads before each entry; it already held.

A diverged replica is reported, not replaced. The majority is not always right: a wrong leader's snapshot makes a second
wrong replica, and the remaining one may hold the only copy of an acknowledged write.

## Cost

The scans read 1 MiB per replica every 10 s, whatever the shard's size: 26 MiB/s on a server with 256 replicas. A pass over a shard
of 15 GiB takes 43 hours (calculated).

`test/metadataload`'s `zipf-target` load, set to 40,000 commits/s and 150,000 lookups/s: three servers with 256 shards each,
2 million keys so that a shard exceeds one range, tmpfs, an idle 32-core EPYC VM, alternating runs of 20 s.

| Comparison | Server cores | Commit p99, ms | Lookup p99, ms |
|---|---|---|---|
| off | 9.78, 8.18, 7.73, 7.45 | 79, 50, 62, 48 | 60, 38, 46, 33 |
| on | 8.86, 8.60, 7.87, 7.89 | 54, 44, 52, 46 | 38, 34, 36, 35 |

The medians differ by 0.1 core per server, which is within the spread.
