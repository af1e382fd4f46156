# Where the collector keeps its unconfirmed fragments

v0.1.0 listed new fragments from the segment headers and tracked them in memory, 2^20 divided evenly among the shards.
Four violations of P6 had that one cause:

- One hot key is one shard: 4,096 fragments per 10 s round at 256 shards. The gauges counted only tracked fragments, after the round had deleted them.
- An age was in memory, so a restart every 4 minutes never reached `stage_timeout`.
- A lost header hid its fragments until the full pass, which also began anew at each restart.
- What did not fit was listed again each round, which was quadratic after an index rebuild.

## Options

| Option | Result |
|---|---|
| Share the limit among shards, and repeat rounds | Not built. It fixes the rate only, and still reads one header per commit. |
| Take the age from the attempt ID or the wall clock | Not built. One wrong clock would abort valid writes. |
| Take it from shard time | Not built. The first observation must still be saved for each fragment. |
| An index table of unconfirmed fragments, with the store's summed uptime | Chosen. A round pages through the table, and computes from each age whether a question is due. |

The shard now also queues the deletes of a refused stripe. It writes one row per refusal and lets the tick merge them,
since k+m queue rows per loser would fall on the busiest shard.

## Measurements

`cpstore dev --shards 256 --storage-nodes 6 --inline-limit 0 --min-fragment-size 1024` with the default timers, then
`bench --workload contention --size 4096 --duration 50s --keep`. One run each, on 32 cores with a load average of 30 to 50,
which is why the number of lost puts varies. Each lost put leaves one fragment on each disk.

| Version | Lost puts | Fragments per disk when the load ends | Afterwards |
|---|---|---|---|
| v0.1.0 | 598,526 | 589,120–593,204 | 215,003 per disk and 5,280 MiB after 15 min; `status` showed 0 |
| The table alone | 537,081 | 121,487 | all deleted after 21 s; 77 MiB after 57 s |
| The table and queued deletes | 388,614 | 2,624–7,492 | all deleted after 5 s; 55 MiB after 47 s |

The last run showed another gap: `status` said 0 while 4,951 MiB waited for their holes. `unreclaimed_bytes` counts that now.

## A wrong guess: early checkpoints are free

So that a crash loop accumulates uptime, the first version saved a checkpoint after each of its first 12 rounds. At
2,000 puts/s for 45 s, with six disks on one device, put p99 was 70, 74 and 76 ms, against 32, 30 and 37 ms for v0.1.0 in
alternated runs. A second series was less clear (68, 25 and 44 against 34, 43 and 33 ms), but its timeline had a spike every 10 s.
Without those checkpoints, p99 was 37, 29 and 26 ms against 46, 28 and 25 ms before the table, and the storage servers
used 67–75 s of CPU against 62–75 s. Now only rounds 1, 2 and 4 after a restart save one, which loses at most half of a run.

Not measured: hard disks, and a table of 20 million rows after an index rebuild. A round is linear in the table.
