# Bringing the main job near the limit

## Questions for a fleet

One machine has no latency, no slow hosts and too few cores for 640 publishers, 3,008 watchers and 240 storage servers.

1. With the new scan queues, where does the time of the [bursts](main-job-at-full-size.md) go, and does a command still fail?
2. What does it gain if a run's files share fewer shards?
3. How near the limit is the final code, beside v0.5.0 on the same machines?
4. Do watchers and downloads recover within 30 s after a power loss of all servers?

The cluster is that of the earlier table, since the costs in question grow with the numbers of servers and shards.
[Its method](main-job-at-full-size.md#method) holds too. Four clusters were used, and a series has a new store for each build. `diff -r` found no difference in any run.

## Result

eaea0254 and v0.5.0 alternated three times on one cluster. These are the seconds until the last command had ended. The floor was measured before each pair,
and gave 8,559, 5,221 and 7,238 MiB/s for puts, and 12,502, 9,325 and 11,083 for gets. The limit uses the medians.

| Burst | Limit | v0.5.0 | eaea0254 | Median over the limit | abf687e1, once | Object layout 2, once |
|---|---|---|---|---|---|---|
| 640 publishes | 4.2 | 21.8; 25.6; 21.7 | 9.8; 7.2; 7.7 | 1.8 | 7.3 | 8.9 |
| Their downloads | 2.8 | 8.7; 11.5; 17.1 | 9.3; 6.9; 6.9 | **2.5** | 6.0 | 10.9 |
| Mixed | 12.5 | 112; 136; 100, with 52 failures in the first | 36.1; 31.6; 30.8 | **2.5** | 42.2 | 49.5 |
| 640 removals | 0.25 | 9.3; 10.0; 6.9 | 4.2; 4.1; 4.2 | 17 | 4.1 | 5.2 |
| 2,816 publishes and downloads | 10.9 | unfinished after 130, with 3,947 to 6,497 failures | 24.1; 31.9; 25.6 | **2.3** | 27.3 | 61.6 |

No command of the new builds failed. **The bold figures miss the target of twice the limit.** Removals have none.
abf687e1 has the [earlier thresholds for handovers](overload-state.md) again, as the release does. Its mounts ended 18 s after its downloads; one run cannot tell whether the thresholds caused that.
The last column is eaea0254 with a bucket like those of an upgraded cluster, which gains much less in the large bursts.

## Where the time goes

Shares are computing / sending / disk / stolen / waiting, in percent. On clients, *sending* includes the watchers, the mounts and `diff`.

### Before: a48e7175, with the new scan queues

One run on the first cluster. No command failed. The machines were busy: 70% of the clients' time, of which the watchers had more than the publishers.

| Phase | Limit | Machines: half; 90%; all | One run: median; p99 | Clients | Metadata | Storage | The last run; its machine's steal time |
|---|---|---|---|---|---|---|---|
| publish | 3.6 | 19.5; 20.2; 22.9 | 15.9; 21.6 | 27/41/0/12/20 | 32/22/4/11/31 | 30/36/4/11/19 | 20,001 files; 41% |
| download | 2.4 | 8.1; 9.0; 12.0 | 5.9; 10.5 | 35/39/0/12/15 | 14/11/0/8/66 | 23/29/0/9/39 | the same; 37% |
| remove | 0.25 | 6.4; 6.5; 6.6 | 4.5; 6.4 | 8/13/0/6/73 | 44/16/3/6/31 | 6/7/3/6/78 | the same; 30% |
| mixed: publish | 3.6 | 33.6; 38.6; 39.5 | 24.3; 37.7 | 37/33/0/11/19 | 37/18/3/12/29 | 29/33/2/11/25 | the same; 27% |
| mixed: download | 10.8 | 45.9; 48.3; 50.2 | 7.3; 18.9 | 31/39/0/11/19 | 34/18/2/12/34 | 27/32/2/10/29 | 2,001 files; 30% |
| mixed: mount | 10.8 | 47.6; 55.6; 70.8 | 15.9; 40.1 | 27/35/0/10/28 | 31/17/2/11/39 | 24/29/1/9/37 | 20,001 files; 29% |

### After: eaea0254

The third series of the table above, whose floor is the median.

| Phase | Limit | Machines: half; 90%; all | One run: median; p99 | Clients | Metadata | Storage | The last run; its machine's steal time |
|---|---|---|---|---|---|---|---|
| publish | 4.2 | 7.1; 7.3; 7.7 | 4.3; 7.1 | 27/27/0/13/33 | 32/16/4/11/37 | 24/40/3/14/19 | 20,001 files; 44% |
| download | 2.8 | 3.7; 6.7; 6.9 | 2.5; 6.4 | 22/23/0/12/43 | 10/9/0/10/71 | 13/19/1/10/58 | the same; 48% |
| remove | 0.25 | 4.1; 4.2; 4.2 | 2.7; 4.1 | 7/10/0/7/76 | 39/13/2/10/36 | 2/5/1/3/89 | the same; 32% |
| mixed: publish | 4.2 | 11.8; 18.2; 24.9 | 6.5; 17.3 | 35/36/0/13/16 | 37/16/2/7/39 | 21/34/2/11/32 | the same; 36% |
| mixed: download | 12.5 | 18.4; 25.4; 26.5 | 2.1; 13.3 | 25/33/0/12/29 | 32/15/2/7/44 | 17/27/1/10/46 | the same; 36% |
| mixed: mount | 12.5 | 22.1; 25.4; 30.8 | 12.0; 18.8 | 25/34/0/12/29 | 32/15/2/7/44 | 17/27/1/10/46 | the same; 27% |
| 2,816: publish | 6.6 | 19.2; 19.6; 24.7 | 9.1; 19.5 | 40/33/0/12/15 | 32/21/3/8/36 | 27/36/2/15/19 | 2,001 files; 13% |
| 2,816: download | 10.9 | 21.0; 23.4; 25.6 | 2.1; 9.1 | 34/34/0/11/22 | 29/19/3/8/42 | 25/33/2/14/27 | the same; 25% |

The publishers' CPU time fell from 530–616 s to 256–289, and the downloads' from 352–370 to 184–245. A burst's notifications take 0.6 s in the median instead of 0.1 to 0.2, since they are [batched](watch-cost.md).
In the largest burst their p99 is 6 to 12 s. The driver's one reader thread for 94 watchers may be the cause; that was not isolated.

## The changes

Each entry has the gain of each change by itself, mostly as counts on one machine.

| Cost | Change |
|---|---|
| Commands times servers | [A run uses as many servers as its bytes need](connections-by-size.md) |
| Commands and packs times shards | [Numbered siblings share a shard](sibling-groups.md). Its prototype alone took the publishes from 22.9 to 14.3 s |
| Sequential round trips | [Publish](publish-round-trips.md), [download](download-cost.md), [removal](removal-and-row-cost.md) and [the mount](mount-round-trips.md) |
| Runs times watchers | [No lookup, and batched events](watch-cost.md). Before that, removing the watchers took the publishes from 14.3 to 10.6 s |
| Slow machines | [Handovers](overload-state.md) and [placement](connections-by-size.md#storage-machines-with-steal-time) by steal time. Their own gain is within the noise of single runs: the build before the placement took 9.3 s between two runs of 10.7 and 7.6 s with it |

**Wrong guesses.** The earlier table suggested that machines mostly wait for each other. With the new queues, the clients' processors were the bound, and their largest load was the watchers.
Huge pages for small buffers gained on one machine, and lost on the fleet, where the first touch of a page is expensive.

## What stands in the way

- **Client machines with steal time.** The client machines below 20% had their downloads after 6.0, 5.2 and 5.2 s, and the last three of each series had 30 to 56%. In the mixed burst, one publisher of 20,001 files
  on such a machine ended at 25 to 33 s, and its consumers could only start then. 90% of the reads had ended after 17 to 19 s. A client's work cannot move to another machine, so only less CPU time for each file shortens this.
- **The clients' processors, in the largest burst.** They were 15% idle until 90% of the publishers had ended. A 10 MB command costs 0.12 to 0.18 s of CPU time, and the watchers and `diff` share those cores. The floor has no TLS, encryption or files.
- **The slowest metadata server, for the mount and for removals.** A listing needs all 16, and a mount must list a directory again after 0.3 s to keep its promise.
  Replicas are placed on consecutive servers, so a slow server's leaderships go to four neighbours: one with 34% steal time had twice the commits of the others.

## Power loss, and twice the load

One run of 6e461e02, with 16 runs a second published and read, removals, and 3,008 watchers. All metadata and storage machines lost power at second 34, and were started at 41 to 43.
The records of 3 of the 32 client machines were not collected.

- No command failed. The first publish ended at second 47. From second 55, the p99 of notifications was 1.0 s as before, and that of downloads 0.4 to 0.9 s, against 1.0.
- Each bucket watcher reported 1,920 events without a duplicate, one for each run.
- The servers read 64,768 rows for watchers, against 160 million with v0.5.0. That counter includes the commit histories, so it does not show that no watcher scanned.
- The audit found 3,571 published runs identical, and 721 removed ones absent.

1,408 publishers and downloads took 11.6 s with abf687e1, and twice as many 27.3 s, which is 85% of the goodput. Each is one run.

## One client, and single objects

[Whole runs](../docs/reference/run-performance.md#whole-runs) of one client are no slower than with v0.5.0. A repeated `publish` of `Tiles` took 0.45 to 0.57 s against 0.43 to 0.57, and one of `Large` 0.04 to 0.05 against 0.02 to 0.03.
These alternated three times on an idle machine with 32 cores, with `scripts/bench-local.sh /dev/shm`:

| | v0.5.0 | 51b50576; 3ef1a1af for the last two rows |
|---|---|---|
| `peak` for 15 s, ops/s | 32,270; 36,156; 37,189 | 35,594; 37,004; 36,096 |
| Its CPU µs for each operation | 723; 648; 628 | 661; 636; 657 |
| Its put p99, ms | 32; 21; 20 | 18; 18; 18 |
| `large` gets for 3 s, MiB/s | 12,037; 12,556; 12,179 | 12,006; 12,002; 11,830 |
| `large` puts for 3 s | 1,590; 2,894; 3,485 | 2,335; 3,338; 3,967 |
| `large` gets for 5 s | 10,977; 11,134; 13,403 | 12,400; 12,176; 11,516 |
| `large` puts for 5 s | 1,100; 2,212; 2,851 | 1,409; 2,384; 3,246 |

The puts of both builds rise from run to run, so their difference means nothing. These runs are too short for a steady state.

## After the later fixes

**Question for a fleet.** Commit records, audit records before the reply, the mount's timeouts and the new progress rules came after the runs above. Do they fail or slow the bursts at full size?
Does a caught-up watcher scan a row after a power loss? The cluster is the same, since those costs grow with the numbers of servers, shards and clients.

d088b62b and e25c5389, the code before those fixes, alternated three times. These are the seconds until the last command had ended. No command failed, and no run differed.
The floor was 9,231, 5,068 and 5,388 MiB/s for puts, and 10,630, 9,350 and 11,825 for gets. d088b62b always ran first, just after it.

| Burst | e25c5389 | d088b62b |
|---|---|---|
| 640 publishes | 9.9; 12.2; 9.5 | 14.0; 10.7; 12.3 |
| Their downloads | 9.2; 6.9; 7.0 | 12.9; 6.5; 6.7 |
| Mixed | 33.9; 36.9; 34.9 | 52.1; 38.0; 47.9 |
| 640 removals | 3.8; 6.0; 4.5 | 10.6; 5.0; 7.2 |
| The median of those removals | 2.7; 3.3; 1.9 | 8.9; 4.2; 6.5 |
| 1,408 publishes and downloads | 15.6; 13.8; 15.1 | 16.8; 15.9; 18.6 |
| 2,816 publishes and downloads | 32.4; 31.7; 44.6 | 37.7; 34.1; 39.9 |

The removals are slower in every pair. The probable cause is their new [listing of commit records](bugs/removed-commit-is-published-later.md), which doubles their seeks. The mixed burst contains them.
The publishes' difference is within the noise: three more runs of d088b62b took 13.1, 14.2 and 8.4 s. At twice the load, its goodput was 89, 93 and 93%.

**Power loss.** One run had the steady load of the earlier test, on a bucket with 1.6 million files. Its build was d088b62b, except that `cpstore_metadata_watch_scanned_rows_total` omitted the commit histories.
All servers lost power at second 30 to 32, and were started at 36 to 37.

- That counter was 0 on all 16 servers, so no watcher scanned a row.
- No command failed. Publishes and downloads resumed between seconds 40 and 50, and had their earlier rate from second 60.
- The bucket watchers reported all 1,966,080 events once. Their delay was 0.44 s in the median and 1.1 s at the p99, over the whole load.
- The audit found 3,518 runs identical, and 1,218 removed ones absent.

## The final code

**Question for a fleet.** The manual's figures are from before the later fixes. What are they now, beside v0.5.0 on the same machines, and has skipping the shards without a commit record restored the removals?

v0.5.0 and 57ccda44 alternated three times. The floor was 8,732, 6,585 and 8,159 MiB/s for puts, and 12,458, 11,414 and 11,920 for gets. The only later change to a request's path saves [one row](bugs/commit-record-count-not-saved.md) with each commit record.

| Burst | Limit | v0.5.0 | 57ccda44 | Median over the limit |
|---|---|---|---|---|
| 640 publishes | 3.7 | 20.4; 19.0; 22.2 | 9.1; 9.9; 7.6 | **2.4** |
| Their downloads | 2.6 | 10.8; 11.2; 15.0 | 8.2; 6.7; 6.0 | **2.6** |
| Mixed | 11.4 | 1, 1 and 6 mounted runs unread after 150, with 3, 74 and 719 failures | 43.8; 40.8; 40.7 | **3.6** |
| 640 removals | 0.25 | 9.9; 8.0; 6.5 | 3.4; 3.7; 3.4 | 14 |
| 1,408 publishes and downloads | 4.9 | | 12.9; 14.4; 14.4 | 2.9 |
| 2,816 publishes and downloads | 9.8 | once: unfinished after 130, with 6,487 failures | 30.3; 30.6; 30.9 | **3.1** |

No command of 57ccda44 failed. **All four targets are missed.** The removals are again as fast as before the listing of records. At twice the load, goodput was 85, 94 and 93%.
The mixed burst ends 10 to 16 s after its last download, against 1 to 3 s with e25c5389 on the previous cluster. The probable cause is that a mount now [waits for slow lookups](bugs/mount-cached-slow-lookups.md); that was not isolated.

The second series of 57ccda44, with shares as [above](#where-the-time-goes):

| Phase | Limit | Machines: half; 90%; all | One run: median; p99 | Clients | Metadata | Storage | The last run; its machine's steal time |
|---|---|---|---|---|---|---|---|
| publish | 3.7 | 7.6; 7.8; 9.9 | 4.7; 9.1 | 28/26/0/7/39 | 30/17/4/6/43 | 23/38/3/11/26 | 20,001 files; 32% |
| download | 2.6 | 3.8; 5.0; 6.7 | 2.4; 5.6 | 33/33/0/10/24 | 10/9/0/3/77 | 18/27/0/7/47 | 205 large files; 22% |
| remove | 0.25 | 3.3; 3.6; 3.7 | 3.2; 3.5 | 11/5/0/6/78 | 46/16/3/3/32 | 3/5/2/3/88 | 20,001 files; 4% |
| mixed: publish | 3.7 | 13.7; 19.0; 23.1 | 5.7; 18.0 | 40/40/0/12/8 | 40/18/2/3/36 | 23/37/2/10/29 | the same; 12% |
| mixed: download | 11.4 | 19.2; 23.6; 25.3 | 2.2; 12.7 | 32/37/0/11/20 | 38/17/2/3/40 | 19/31/1/8/40 | the same; 16% |
| mixed: mount | 11.4 | 20.1; 26.7; 40.8 | 8.4; 19.9 | 28/34/0/10/27 | 36/16/2/3/43 | 17/28/1/8/46 | the same; 36% |
| 2,816: publish | 5.8 | 25.5; 25.8; 30.2 | 11.9; 25.1 | 35/37/0/10/18 | 36/22/3/7/32 | 25/35/4/7/29 | 2,001 files; 12% |
| 2,816: download | 9.8 | 26.7; 28.6; 30.6 | 2.2; 8.8 | 31/36/0/10/22 | 33/21/3/7/36 | 23/33/4/7/33 | the same; 5% |
