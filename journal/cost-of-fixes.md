# What the fixes of v0.6.0 cost

**Question.** The fixes add a row to each commit (the [watchers' history](bugs/watchers-times-objects.md)), a hash of the bucket's name to each entry, and checks to `publish`. Do they slow a whole run or `peak`?

**Method.** v0.5.0 (838234b5) and 18646da0 ran alternately, three times each, on an otherwise idle 32-core virtual machine, with the data on tmpfs.

```sh
TMPDIR=/dev/shm bin/runbench --server-cores 0-15 --client-cores 16-31 --gets 5 Tiles/Run
scripts/bench-local.sh /dev/shm --workload peak --duration 20s
```

| | v0.5.0 | 18646da0 |
|---|---|---|
| `publish` of 28,800 files, s | 2.32; 1.07; 1.08 | 0.96; 0.96; 1.07 |
| Repeated `publish`, s | 0.85; 0.80; 0.78 | 0.76; 0.83; 0.86 |
| `verify`, s | 0.32; 0.33; 0.32 | 0.25; 0.25; 0.30 |
| `download`, s | 0.55; 0.48; 0.48 | 0.44; 0.49; 0.52 |
| `peak`, ops/s | 30,191; 35,693; 25,043 | 33,281; 36,980; 27,546 |
| `peak`, CPU µs for each operation | 755; 645; 696 | 682; 630; 698 |
| `peak`, put p99 in ms | 34; 26; 27 | 26; 22; 23 |

No cost shows above the noise. The host withheld over 100 s of CPU time from each run of the third pair, and the first `publish` was the machine's first work.

**Not covered.** These runs of `peak` are too short for a steady state. On tmpfs, the added rows cost no disk writes. On a disk, `publish` also [reads recently written files again](stable-scans.md), which was not measured here. The later commit also has the [faster batches](batch-row-cost.md), so the table does not separate their gain from the fixes' cost.

## The fixes after the speed work

These add a hash of the bucket's name to each request, and a record to some publishes. e25c5389 and 3cbcfdfd alternated in the same way, with `peak` for 15 s.

| | e25c5389 | 3cbcfdfd |
|---|---|---|
| `download`, s | 0.40; 0.36; 0.33 | 0.32; 0.36; 0.31 |
| `rm --recursive`, s | 0.24; 0.24; 0.21 | 0.19; 0.24; 0.22 |
| `peak`, ops/s | 30,774; 38,347; 38,739 | 35,335; 37,544; 36,745 |
| `peak`, CPU µs for each operation | 748; 605; 595 | 656; 618; 642 |
| `peak`, put p99 in ms | 32; 20; 21 | 28; 18; 18 |

The ranges overlap. The first run lost 7.5 s of CPU time to its host; in the other two pairs `peak` was 2% and 5% lower with the fixes, so a cost of that size is possible. The times of `publish` were not kept.

## The last fixes

d088b62b and 4514b5d9 alternated in the same way, but the host withheld 95 to 706 s of CPU time from each run. `peak` gave 4,119, 16,996 and 12,448 ops/s before, and 25,434, 7,481 and 12,641 after. The more was withheld, the slower the run.
So that comparison shows nothing. [The fleet's runs](main-job-speed.md#the-final-code) have the cost for whole runs.
