# Where the time of the main job goes on a fleet

## Questions

Runs have been measured only on one machine, where the network costs no time, one disk serves all servers, and one client runs at a time.

1. When every instrument ends at once, how long do `publish`, `verify`, `download` and `rm` take, beside the least time that the machines could need?
2. Do the machines compute, send, wait for a disk or wait for each other, and why are the last ones last?
3. What breaks under the worst traffic: thousands of simultaneous commands, millions of tiny files, and one run that every job reads?

The eighth cluster has the fleet's load on each server, so it comes first. Costs that grow with clients times servers need the full one.

## Method

[`fleetruns`](../docs/internals/benchmarking-a-fleet.md#whole-runs) at 1d9fe354, on the full cluster: 136 generators, 32 metadata and 240 storage machines, 8+3, TLS. One run of each row.
The five machines with the slowest links in the probe were replaced by spares. Every generator runs the command line on about 1 GB at the same moment; `SmallRuns` is 22 commands on each, 2,992 in all.
No command failed. `verify` compared every byte with the manifest, and the tool compared every downloaded byte with its source.

**The limit** is the runs' size over the rate of plain TCP on the same machines, a minute earlier: 31.7 GB/s for the fragments of 8+3 puts, and 37.2 for gets.
That rate is a mean over all generators, so the faster half can beat it. A role's disks were at most 41% busy on average, and by calculation encryption and coding need half a core-second for 1 GB, so the network is the bound. `rm` moves no data. Its limit is the [database's cost of writing its rows](batch-row-cost.md#the-limit-and-what-remains) on all metadata cores.

**The shares** are of all cores, until 90% of the generators had ended, sampled every 200 ms. *Computing* is the time of cpstore's processes, with their system calls. *Sending* is all other busy time,
which is the kernel's network stack and the machines' tunnels. *Disk* is I/O wait, *stolen* is what the host withheld, and the rest is *waiting*.

## The table

Each cell of shares has computing / sending / disk / stolen / waiting, in percent.

| Runs | Phase | Limit, s | Half | 90% | Last | 90% / limit | Generators | Metadata | Storage | They wait for | The last three's stolen time |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `Tiles`: 3.9 million files, 136 GB | `publish` | 4.3 | 5.6 | 5.7 | 8.5 | 1.3 | 25/13/0/6/56 | 31/12/3/5/49 | 17/30/4/5/45 | the network; 0.4 s of scan before it and 1.2 s after | 52–55% |
| | `verify` | 3.7 | 3.4 | 4.4 | 7.5 | 1.2 | 20/30/0/10/40 | 7/7/0/4/82 | 13/15/1/5/66 | their own tunnel | 47–54% |
| | all verify one run | 3.7 | 3.7 | 4.5 | 9.9 | 1.2 | 19/28/0/9/43 | 7/7/0/5/80 | 8/14/0/5/73 | the same | 50–61% |
| | `download` | 3.7 | 4.5 | 5.6 | 14.4 | 1.5 | 45/27/0/9/19 | 6/6/0/3/85 | 7/13/0/7/73 | little: they compute | 51–60% |
| | `rm` | 0.4 | 4.1 | 6.5 | 6.9 | **17** | 3/3/0/3/91 | 44/7/2/4/43 | 1/3/0/2/94 | commits of 323 ms | 6–20%: they waited |
| `Large`: 1,088 files, 149 GB | `publish` | 4.7 | 5.0 | 6.0 | 9.5 | 1.3 | 14/17/0/8/61 | 8/9/2/6/75 | 12/27/3/8/51 | the network | 50–54% |
| | `verify` | 4.0 | 3.4 | 4.3 | 10.7 | 1.1 | 18/30/0/10/42 | 2/3/0/1/93 | 8/14/1/7/70 | their own tunnel | 52–63% |
| | all verify one run | 4.0 | 6.1 | 7.2 | 11.6 | 1.8 | 13/25/0/10/53 | 2/4/0/3/91 | 4/10/0/5/80 | the servers of the same few stripes | 48–65% |
| `Uniform8KiB`: 13.6 million files, 111 GB | `publish` | 3.5 | 10.2 | 10.6 | 20.3 | **3.0** | 17/8/0/6/68 | 41/10/2/4/43 | 9/18/4/5/63 | commits of 211 ms | 43–56% |
| | `verify` | 3.0 | 3.7 | 4.5 | 12.8 | 1.5 | 23/24/0/9/45 | 18/10/0/5/68 | 8/14/0/6/71 | their own tunnel | 53–63% |
| `SmallRuns`: 180,000 files, 29 GB | `publish` | 0.9 | 3.9 | 4.5 | 7.2 | **4.8** | 44/21/0/14/20 | 25/21/3/7/43 | 23/28/4/7/38 | little: they compute | 15–56% |
| | `verify` | 0.8 | 2.3 | 2.9 | 9.7 | **3.7** | 47/24/0/15/15 | 15/11/0/5/69 | 17/19/0/7/58 | the same | 35–74% |
| | all verify the same 22 | 0.8 | 2.2 | 2.7 | 7.5 | **3.4** | 48/25/0/15/12 | 18/12/0/7/64 | 18/20/0/7/55 | the same | 53–63% |

The waits for commits are the servers' histograms. The others are inferred from the samples: which resource was full while the generators were idle.

Single requests, in `peak` at 190,000 ops/s for 5 minutes. The limit is the floor's p50 in that run. The stages are means of traces, in ms.

| | Limit | Latency | In the client's queue | In transit | In storage servers | In metadata servers |
|---|---|---|---|---|---|---|
| The median get | 19 | 17 | 0 | 15 | 0 | 2 |
| The slowest 1% of gets | | 1,370 | 718 | 347 | 1 | 192 |
| The median put | 21 | 42 | 0 | 16 | 7 | 19 |
| The slowest 1% of puts | | 1,440 | 423 | 351 | 8 | 450 |

The floor's get includes a quorum round, which [claims](leadership-claims.md) avoid. [The peak's tail](fleet-comparison.md#the-full-cluster) has its own entry.

## Why the last ones were last

**A slower machine.** Every generator had the same work. On average they lost 6 to 15% of their time to their hosts, and the last three about half. The same few machines were last in most steps.
An instrument's upload cannot move to another machine, so only less CPU time for each byte shortens this tail.

**Waiting for others, in `publish` and `rm`.** With `Tiles` and `Uniform8KiB`, half of the publishers and 90% of them end within 0.4 s of each other. Every run has files in every shard, so each needs the slowest metadata machine.
With `Uniform8KiB`, most packs were committed after 5.5 s. The fleet then idled until 8.3 s, for three machines whose commits took 700 to 1,340 ms, against a median of 101. The second lookup and the manifests took 2 s more.

## The hard cases

1. **Removing millions of files** was the worst. On the eighth cluster, `rm` of 1.7 million files took 40 s, and 18 in a second run; their `publish` took 9. v0.4.0 needed 54 s.
   The appliers spent 70 µs for each row and replica, 43% of it in Pebble's point reads, each of which opens an iterator on every level.
   One machine had hidden this, probably because one run's rows are still in the memtable when they are deleted.
2. **Publishing millions of files** costs 22 µs for each row and replica, so the metadata servers bind instead of the network.
3. **Thousands of small runs** get no packs, since 60 files meet 256 shards. They took 165,000 commits and 1.1 million fragments of 36 KB, and each process makes its own TLS connection to most servers that it uses.
   A new process also knows no slow server: on the ten slowest percent of the storage machines, a fragment waited 200 to 780 ms, against a median of 22. Only [one commit for each run](run-commit.md) would remove these costs.
4. **One large file that all jobs read** is read in the same order by all, so a few stripes' servers work while the others idle. That is 1.8 times the limit, and was left.

## After the changes

[Shared reads and one queue for the appliers](batch-row-cost.md) attack the first two cases, and [shorter serial steps](run-speed.md) the time around a publisher's uploads.
They were measured together, on an eighth cluster, in three alternating runs of 1d9fe354 and 52216f7f. These are seconds for 17 runs of `Uniform8KiB`.

| | Before | After |
|---|---|---|
| `rm`, until the last had ended | 47.8; 52.2; 50.0 | 14.2; 13.7; 11.0 |
| `rm` commands that failed with an unknown outcome | 0; 3; 15 | 0; 0; 0 |
| `publish`, until half had ended | 9.6; 7.3; 7.4 | 11.2; 6.6; 6.8 |
| `publish`, until the last had | 13.3; 14.7; 8.0 | 11.3; 8.8; 10.2 |
| `peak` at 23,750 ops/s: put p50, ms | 58; 68; 58 | 48; 61; 46 |
| Its median generator's put p99, ms | 133; 234; 150 | 129; 125; 160 |

So `rm` is 3.6 times as fast, and no longer times out. The gain of `publish` is within the noise, and small puts are no slower.

The full cluster then ran again, at 4a538726, with no machine replaced. **Its hosts were busier**: metadata machines lost 16 to 19% of their time on average, against 4 or 5, and plain TCP had 19.5 and 31.7 GB/s.
So this table does not compare the builds. No command failed.

| Runs | Phase | Limit, s | Half | 90% | Last | 90% / limit | Generators | Metadata | Storage | They wait for | The last three's stolen time |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `Tiles` | `publish` | 7.0 | 7.3 | 7.9 | 14.5 | 1.1 | 18/10/0/11/61 | 23/10/2/17/47 | 15/21/5/10/49 | the network | 41–61% |
| | `verify` | 4.3 | 3.4 | 5.9 | 13.7 | 1.4 | 20/27/0/19/34 | 7/7/0/16/69 | 8/13/1/14/65 | their own tunnel | 59–66% |
| | `download` | 4.3 | 5.4 | 8.1 | 35.8 | 1.9 | 36/23/1/16/25 | 5/6/0/15/73 | 6/11/0/15/69 | little: they compute | 59–66% |
| | `rm` | 0.4 | 7.2 | 9.0 | 9.5 | **23** | 2/5/0/10/82 | 29/7/2/19/43 | 1/5/0/9/85 | commits of 151 ms | 29–32%: they waited |
| `Uniform8KiB` | `publish` | 5.7 | 14.6 | 15.0 | 32.4 | **2.6** | 15/7/1/9/68 | 31/8/1/16/44 | 6/13/4/9/68 | commits of 305 ms | 45–55% |
| | `verify` | 3.5 | 5.6 | 7.0 | 15.3 | 2.0 | 16/17/0/11/56 | 15/7/1/18/59 | 6/12/1/11/71 | their own tunnel | 44–61% |
| | `rm` | 1.4 | 25.1 | 34.0 | 34.5 | **25** | 1/3/0/4/91 | 30/6/2/18/44 | 1/4/1/6/87 | commits of 450 ms | 7–10%: they waited |

## What stands in the way

- **`rm`, and `publish` of tiny files, run at the pace of the slowest metadata machine.** In that `rm`, the metadata machines were 44% idle on average. The busiest had 46% stolen and 10% idle.
  A replica applies every row of its shards, so handing over its leaderships removes little of this work. Its shards would have to move, which takes longer than the command.
- **Each file is still its own rows**, on three replicas. Reaching the limit needs fewer rows, as with [one commit for each run](run-commit.md), which changes the format.
- **Small runs** need that too, and pay about 1 ms for [each TLS connection](short-handshake.md).
- **The last generators** are slow machines. The last `download` took 36 s on one with 66% stolen, where the next two, with 60%, took 15 and 13. During that step the servers counted 9,834 single lookups, against 683 in the first run.
  That fits a download that outlasts `read_lease` (10 s here, 5 minutes by default) and looks its files up again one by one. It was not isolated.
