# A cluster with 100 million objects

## Problem

The sizing for 30 PB rested on stores of at most 10 million keys, and of one million stripes. `docs/reference/scale.md` has the measurements.
Most of what we learned came from loading the cluster, which kept it saturated for an hour.

## Loading

`cpstore bench` keeps a history of every write and reads all keys back, so `tools/growth` loads instead.

A fragment of 64 bytes takes one page, and a share of its commit's header page. That was 5.6 KB at 870 commits a second, and 4.7 KB
once a limit of 500 I/Os a second made the commits larger. The rate fell from 60,000 to 35,000 puts a second as the store grew.
In a metadata server's profile, Pebble's point reads took 28% and compactions 21%. `Get` never uses the last level's Bloom filters.

## What it found

| Symptom | Cause | Change |
|---|---|---|
| One leader's commits took 460 ms with 17% of its time idle | Five cores had two appliers | One for each core. The rate rose from 40,000 to 57,000 puts a second. That is one observation, and other load left the same hosts at that time. |
| Found by reading, after a catch-up | Received tables had the options of level 0, which is not compressed, but are ingested into the last level | The last level's options. The test's compressible rows took 6.4 MB, and now under 1.6. |
| Half of the disks refused writes with "waiting for a checkpoint"; 45 million fragments were unconfirmed; a disk had written 16.9 GB to store 8.7 | The cost of a copy counted the data without its padding. So 37 deletes sufficed to copy a segment of 55,000 live fragments, with one read each, on the goroutine that starts checkpoints. Refusals caused hedges, and hedges more deletes. | The cost includes a page for each fragment. |
| The same | The holes of one segment, with a header read each, did not yield either | They are punched in batches of 256, within the pass's second. With both changes, at most 1.5 million fragments were unconfirmed once the backlog had cleared. |
| One shard answered no write for up to two minutes, three times, always on the slowest leader | A proposal times out after 10 s and frees its slot, but its entry is still applied. Once the backlog exceeded 10 s, every blocked client added an entry with each retry. This is inferred from that server's apply latencies, and reproduced in simulation. | A leader refuses proposals while 8,192 committed entries wait. No stall followed on that server. |

The refusal precedes the append, like that for a full log queue, so a refused command can never be applied.

## Wrong guesses and mistakes

- The scrubber was blamed for the 500 reads a second on each disk. Lowering its rate changed nothing; a goroutine dump showed reclamation.
- The stalled shard was first taken for one slow entry. Samples of the appliers' stacks showed none that stayed in place.
- The loader derived a generator's keys from its first run. After the generators resumed at different runs, half of their puts
  overwrote each other's. The load went on in a new range of runs, so the reads at 100 million cover only the oldest 49 million objects.

## Open

- Copying a segment still does not yield. It is now bounded by a quarter of the segment's pages.
- Memory grew 1.8 times. The caches were probably not yet full at 10 million. With a `cache_size` of 128 MiB on one machine, the peak grew
  1.3 times from 1 to 10 million objects: from 428–441 to 542–596 MiB on three servers.
- A server that receives 16 snapshots refuses more, and each refused leader logs a warning twice a second.
- A scrub of tiny fragments makes 1,024 reads a second on each disk.
