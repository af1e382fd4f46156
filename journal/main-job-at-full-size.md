# The main job at full size, with watchers

[The earlier table](time-of-a-run.md) has one kind of command at a time, and no watchers. This one asks what breaks first when publishers, downloads, mounts, removals and 3,008 watchers share a cluster.
A tester (a model) measured v0.5.0, commit 838234b5. **Each figure is one run.** The hosts withheld 5 to 14% of the machines' CPU time on average, and up to 69% of one machine's.

## Method

The load driver is [`tools/mainjob`](../docs/internals/benchmarking-a-fleet.md#the-main-job). It was one script then, and has since been split into modules with the same loads and output.

| Role | Machines | Processes |
|---|---|---|
| storage | 48 × 2 cores | 240 servers; the five of a machine share its `machine` label |
| metadata | 16 × 4 cores | one server each |
| client | 32 × 4 cores | one `cpstore` process for each command, with 960 access keys |

The cluster had 256 shards, 3 replicas, 8+3, TLS and `read_lease = "60s"`. The median round trip was 6 ms.

A *burst* starts 640 runs at once: 1,197,696 files of lognormal sizes, and 32.0 GB. Of each 20 runs, ten have 301 files and 10 MB, seven 2,001 files and 62 MB, two 205 files and 134 MB, and one 20,001 files and 199 MB.
Half of the publishers have a create grant. Of the watchers, 1,024 follow the bucket and 1,984 one sequencer's prefix. `diff -r` compares each download and each mounted run with its source.

**The limit.** On the same machines, `netfloor --workload large` carried 6,023 MiB/s of object bytes in 8+3 puts, and 11,151 MiB/s in gets. So a burst needs 5.1 s up and 2.7 s down. The disks would need 3.3 s.
The limit of a removal is counted: 100 bytes for each key in the listing and at each replica, at 180 MB/s on 16 machines, and five round trips.

**The shares** come from `/proc/stat`, each second, until 90% of the machines had finished. *Computing* is the CPU time of the servers or the commands, with their system calls. *Sending* is all other busy time: the kernel's network work and the machines' tunnel,
and on clients also the watchers, the mounts and `diff`. *Disk* is I/O wait. *Waiting* is idle and stolen time.

## The table

Times are in seconds, and shares are computing / sending / disk / waiting in percent. The mixed rows are one burst, with 640 publishers (64 with `--until`), 1,792 waiting downloads, 128 readers through 32 mounts, and 640 removals.

| Phase | Limit | Half | 90% | Last | One run: median; slowest 1% | Clients | Metadata | Storage | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| publish | 5.1 | 17.2 | 17.4 | 19.5 | 11.7; 17.6 | 27/38/0/35 | 33/24/4/39 | 27/35/3/35 | More work: the runs of 20,001 files, on machines with 26 to 40% stolen |
| its notifications | 0.01 after each commit | 19.4 | 19.5 | 19.5 | 0.14; 1.0 | | | | They wait for the last publish |
| download | 2.7 | 7.4 | 8.5 | 12.0 | 5.8; 10.4 | 36/31/0/33 | 12/11/0/77 | 23/28/0/49 | Slower machines, with 31 and 36% stolen |
| remove | 0.25 | 4.6 | 4.9 | 5.5 | 1.7; 5.0 | 12/10/0/78 | 50/15/3/32 | 3/6/2/89 | Slower machines, with 55 to 69% stolen |
| mixed: publish | 5.1 | 47 | 55 | 58 | 31; 53 | | | | 16 failed after 30 s in the listing queue, and were repeated |
| mixed: download | 13.5 for the burst | 84 | 85 | 86 | 19; 50 after the publisher's exit | 20/29/0/51 | 28/16/2/54 | 19/21/2/58 | The largest runs' lookups wait in that queue; 2 failed |
| mixed: remove | 0.25 | 84 | 88 | 90 | 5.8; 87 | | | | The largest runs' listings wait there; 26 failed |
| mixed: mount | | 101 | 113 | 119 | 53; 77 | | | | They wait until the downloads have left the queue; 1 got `EIO` |

No role was over 67% busy in any phase, and the median publish used 0.8 s of CPU time in its 11.7 s. **The machines mostly wait for each other.**

## What they wait for

**The metadata servers' listing queue,** which v0.5.0 shares among batched lookups, member lists, listings and the scans of watchers. It did 0.2 to 0.3 cores of work on a server with four while it failed commands.
With 2,816 publishers and as many waiting downloads (50 GB, limit 12 s), 2,175 publishes and 422 downloads failed, and 62 runs were unpublished after 130 s.
`GOMAXPROCS=16` gives the queue 8 slots instead of 2. The mixed burst then failed no command, and half of its downloads had ended after 65 s instead of 84.

**Costs that are products:**

| Product | Measured |
|---|---|
| commands × storage servers | A publish opens 243 connections and a download 197, whatever the run's size. Handshakes are 29% and 45% of a storage server's CPU time |
| commands × shards | 300 files take 245 to 420 log entries with a write grant, 600 to 790 with a create grant, and 230 to 330 to remove |
| packs × shards | The runs took 1.74 times their size on disk, where 8+3 needs 1.375 |
| runs × watchers | In the publish burst, 375,768 lookups of watchers met 93,819 commits |
| watchers × objects | After a power loss of all servers, the watchers scanned 160 million rows of a bucket with 2.5 million objects for 170 s, and 720 of 768 downloads failed |

## Integrity

Under a steady load, one metadata machine, then three storage machines and then all servers lost power. All 4,395 acknowledged runs that nobody had removed were identical to their sources, and none of the 48 unacknowledged ones had a manifest.
The watchers reported each of 2,618,875 events once.

Hard disks, files above 50 MiB, triggers, a key for each process and loads of over 4 minutes were not measured.
