# The fleet's tail: three releases on the same machines

## Questions

One machine cannot answer these, because all its processes stall together and its round trip is 50 µs. The eighth cluster is the smallest with the peak's load on each server.

1. Is the p99 of [v0.3.0 on the full cluster](full-fleet.md), four to five times the floor's, a regression since v0.2.0, or a property of those hosts?
2. What does it cost that a commit [waits for all voters](old-disks.md), where machines stall independently?
3. Do [claims](leadership-claims.md) lower the get p99 at the peak's rate?
4. With a metadata machine down, is the p99 at most twice the normal one, with no failed operation and no stall above 1 s?

## A returning server stalled the leaders

With a metadata machine cut off, the failover was the expected 0.7 s. The longer stall came when it *returned*. A leader's event loop then stood still for 0.5 to 1 s,
so its followers elected others. Raft reads a lagging replica's entries inside `Step`, with one system call for each, and the returning server answers in all groups at once.
A profile of a harmless return had 110 ms of those reads on each leader. No slow return was profiled, so why they sometimes take ten times as long is not known; the hosts' steal time is the suspect.

| Option | Decision |
|---|---|
| Keep the entries of a replica that is down in memory | The log keeps 10 minutes or 1 GiB for it, so longer outages would still stall. |
| Read on another goroutine | Raft's `Storage.Entries` is synchronous, and an error makes it send a snapshot. |
| Drop the responses beyond a budget | Each drop costs a heartbeat interval and a probe. |
| **Queue the responses of lagging replicas, and serve 1 ms of them in each iteration** | Kept. One response reads at most 256 KiB. |

The median generator's longest operation in the 4 s after a return, in ms. Each run cut off three machines in turn for 20 s, and the runs alternated.

| | First run | Second run | Returns that made a healthy server look dead |
|---|---|---|---|
| Without the queue | 348; 1,188; 189 | 165; 848; 1,393 | 3 of 6 |
| With it | 164; 157; 111 | 279; 132; 166 | 0 of 6 |

In simulation, with 48 groups and 1 ms for each read, the slowest commit fell from 441–831 ms to 31 (`TestReturningFollowerDoesNotStallItsLeader`).

**Safety.** The queue holds a message before any code has looked at it, so to Raft and to the tally it is a delay in the network, and a dropped heartbeat response is a loss.
Every check of the term, the history, the incarnation and the replica runs when the message leaves the queue. One sender's responses in a group stay in order while this host leads.
Reads are confirmed by rounds and claims, which do not pass the queue. A replica whose next entry is in memory never waits, unless an earlier response of it does.
The cost depends on a server's groups, and not on the number of servers. While a server is down, the queue is empty.
