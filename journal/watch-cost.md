# Runs times watchers

**Problem.** A burst of 640 runs gives 1,024 watchers of the bucket 655,360 events. On the fleet, each cost its watcher 0.5 to 1 ms of CPU time, so the watchers used more than all
publishers. The burst's publishes took 14.3 s with them and 10.6 s without. System calls, thread switches and packets were most of that.

All figures below are single runs on one saturated machine, without TLS. The counts are reliable; the CPU times vary by about 30%. Packets include acknowledgements.

## One event

24 `watch --runs --json` processes, 16 metadata servers, 640 runs in 5 s. So few watchers get no reply interval to speak of, and the figures are those of a lone event.

| For each event | Lookups | Packets | Thread switches | Watcher's CPU, µs |
|---|---|---|---|---|
| Before | 1 | 4.7 | 8.5 | 282 |
| Before, with one processor | 1 | 4.7 | 4.2 | 269 |
| No lookup | 0 | 2.1 | 5.9 | 194 |
| Also one processor | 0 | 2.1 | 3.1 | 178 |
| Also raw system calls for the output | 0 | 2.1 | 1.1 | 114 to 146 |

An ordinary system call wakes the Go runtime's monitor thread, which then polls for a while. That cost two of the last three switches. The command now writes to a pipe with `RWF_NOWAIT`,
which cannot block, and takes the earlier path if that fails. The profile of the rest is flat: `epoll` and the scheduler have a quarter, and JSON an eighth.

## A burst

1,024 watchers in one process, 3 metadata servers, and 8 runs a second on each server, as in the fleet's burst.

| For each event | Packets | Watcher's CPU, µs | Servers' CPU above that without watchers, µs | Delay, ms: p50; p99 | The same at 2 runs a second |
|---|---|---|---|---|---|
| Before | 4.35 | 101 | 91 | 277; 663 | 37; 70 |
| No lookup | 1.96 | 59 | 85, under a profiler | 39; 141 | 28; 111 |
| Also the reply interval and the log of manifests | 0.44 | 18 | 29, under a profiler | 515; 995 | 20; 101 |

**The trade-off** is that delay: a burst reaches 1,000 watchers of one prefix up to 1 s later. A watcher has a request at each server, so a shorter interval merges little:
with 8 events a second, 100 ms would save a fifth of the replies, by calculation. The interval is proportional to the number of watchers, so a few of them are not delayed.
A request pauses only after a reply for which it has waited less than the interval. That needs no state across requests, and a lone run is sent at once.

After a pause, a request reads all commits since its position. With the files in the same log, that would be 15,000 comparisons a second for each watcher, and a burst of files could evict the position.
So manifests have a log of their own. Its gain was not measured alone. A file's commit costs the waiting watchers of runs nothing now; before, it took one map lookup for each distinct length of their prefixes.

On the fleet, with these changes and those of other commands, the watchers took 1,200 to 1,340 CPU seconds in a series of bursts instead of 2,500, including their start and idle time.
A bucket's watchers had a median delay of 0.53 s in the burst of 640 runs, and the watchers of one prefix 0.03 s instead of 0.15 s. No watcher read a history.

## Why no lookup is needed

The server already omitted a version that is not current in its replica, and the event has `is_run_commit`. The lookup only added a confirmation of leadership.
Without one, a deposed leader, or a new one that has not applied its log, could show a new watch a run whose removal had been acknowledged. So a watcher's first request confirms a read; see item 9 of the
[safety argument](../docs/internals/watch.md#why-it-is-safe). A copy's manifest is checked as before, and so is every event until the cluster has revision 5.
A model that had not written the code read this argument and found no fault. Through a rolling upgrade from v0.5.0, kills and a pause, 12 watchers of each release reported each of 580 runs once.

| Option | Verdict |
|---|---|
| The server confirms a read for each event, shared by its watchers | Not built. It adds a round trip and a wake-up, and no caller can observe a difference: a lookup's reply can be delayed too. |
| One server relays the manifests of all shards | Not built. It would divide the replies by 16 again, but adds a hop and a second kind of position. |
| Encode an event once | The change log already holds it encoded. A reply also has the watcher's own positions, and TLS encrypts each copy. |
| A reply interval for all watches | Rejected. Without `--runs`, a watcher gets every version only while the change log has it. |

## Waiting

| Each second, with 16 servers | Packets | Thread switches | CPU, µs |
|---|---|---|---|
| An idle watcher, before | 7.4 | 23.6 | 997 |
| With one processor, raw system calls, and an empty partial reply instead of a new request | 5.8 | 9.9 | 526 to 614 |
| Also a blocking `poll` of the output instead of a timer, and polls of the map without pings | 4.5 | 2.6 | 281 |
| A waiting download, before | 6.9 | 21.0 | 727 |
| With those polls of the map | 3.1 | 6.4 | 266 |

The rest of the watcher's packets are 1.8 replies a second, which detect a silent server, and the polls of the cluster map. A waiting download keeps its ping every 2 s:
it has no connection on which the next leader could announce itself, so it would otherwise stay at a silent server for 30 s.

The reply that ends the wait of `download --wait` now locates the manifest's content. That saves one lookup, which is a round trip to the leader and one to its followers.
The read lease counts from the start of the request, as for any lookup, and a reply that is older than half a lease is not used.

## Restarts with ten times the objects

Seconds until a watcher prints the next run, of 300 files: the median (range) of nine tries. Two clusters of 3 metadata servers and 256 shards ran side by side on tmpfs, on a machine with three times as many
runnable threads as cores. They were idle for 70 s after they had been filled with runs of 2,000 files. A server's time runs from the start of all three, and includes the run's `publish`.

| Restart | 50,000 objects | 500,000 | Ratio; the target is 1.5 |
|---|---|---|---|
| The watcher, with its cursor file | 0.023 (0.014–0.031) | 0.019 (0.014–0.040) | 0.8 |
| The watcher, after the servers have lost their change logs | 0.028 (0.022–0.048) | 0.025 (0.021–0.031) | 0.9 |
| All metadata servers, after SIGTERM | 0.37 (0.34–0.63) | 0.45 (0.34–0.67) | 1.2 |
| All metadata servers, after SIGKILL | 0.36 (0.31–0.70) | 0.42 (0.33–0.69) | 1.2 |

The measured server read at most one row for the watcher in any try.

Directly after the filling, the servers' ratio was **1.7 to 1.9** in a series on a machine that was twice as busy, and 1.3 in another on this one. The Raft logs were then not yet truncated: 36 to 66 MB against 7.
A start reads its whole log, so it grows with the latest writes. It also takes a few cold reads for each shard from every level of the database.
Loading 16 shards at once gained nothing (0.62 s against 0.60 s, in seven alternating tries), and was dropped. It was not measured on disks.
