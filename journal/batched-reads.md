# Reading and removing a run in batches

## Problem

After [packs](packs.md), `download` and `verify` still paid for a lookup and a read for each file, and `rm --recursive` for a log entry for each file and directory.
Verifying 1 GB in 25,600 files took 9.3 s of CPU, and the same bytes as one object take 3.6 s.

## Design

1. `LOOKUP_BATCH` asks one metadata server about keys of many shards, and returns each stripe once. It replaced a request for each shard, of which a run of 60 files needed about 54.
2. A run is looked up in windows of up to 16,384 consecutive paths. A pack is in path order, so a window has 64 neighbours in each of 256 shards, which become one read. [They now follow the shards](download-cost.md).
3. **A batch only accelerates.** It renews no lease, retries no read and reports no difference. A file that it does not deliver takes an ordinary get, which large files need anyway.
   So retained versions, multipart copies, damaged fragments and resumed files have one implementation.
4. `rm --recursive` fences each level of directories with `FenceBatch`, and deletes with `DeleteBatch`. After the first page it lists each shard by itself, and it keeps the first 132,072 objects instead of listing them again.

| Option | Why not |
|---|---|
| A `Reader` for each key of a batch | Each has its own lease, buffers and read, which were most of the cost |
| Renewing the leases of a window | A window outlives its lease only on a link on which the cost of a file does not matter |
| Windows of one shard, for `rm` | Each would touch every directory of the run, and repeat all fences |

## Why it is safe

1. **Each key is linearizable.** The leader confirms each shard in a round that starts after the request has arrived, and then reads its snapshot. That is the
   [confirmed path](../docs/internals/reads.md#why-every-path-is-linearizable). It fails the request if any of those leaderships has changed since, and the client ignores the results of a redirected shard.
2. **Delivered bytes are those of the version that was looked up.** They pass the span's tags or the block checksums, and then the object's checksum. So a stale location can fail a read, and cannot change its result.
3. **No read starts after its lease,** counted from before the request. It would find reclaimed fragments.
4. **A reply has only the keys of granted objects.** The gaps of a read are ciphertext without a key.
5. **A file is accepted only if its object has the manifest's size and checksum,** and is not multipart.
6. **A removal still observes, then fences, then deletes on a condition.** A kept page is an earlier observation, which can only make more deletes fail. All fences of a level return before the next level starts.
   A page of shards ends at the lowest last key of a truncated one, so it skips no key.
7. **An early sync replaces none.** The final `syncfs` starts after the last write. A descriptor reports an error once, so that of an early sync fails the download too.

`test/faults/mutants/batched_read_test.go` and `run_fence_test.go` have the mutants. The fault harness records a batch as a get of each of its keys.

## Results

`runbench` with 256 shards and 4+2, in three alternating runs. **The 32 cores were shared, at a load of 50 to 140, so trust the CPU times and not the wall times.**
The cluster was on tmpfs, and the files on an ext4 image in memory, so no real disk was measured. CPU is that of the client and all servers, in seconds.

| Shape | Step | CPU, v0.4.0 | CPU, now | Wall, v0.4.0 | Wall, now |
|---|---|---|---|---|---|
| `Tiles` | `verify` | 11.1; 8.8; 7.6 | 4.6; 5.0; 5.4 | 3.7; 1.9; 2.3 | 1.3; 1.3; 0.9 |
| | `download` | 15.8; 15.5; 15.4 | 7.9; 8.4; 8.0 | 8.0; 4.7; 4.6 | 1.9; 2.0; 1.5 |
| | `--include` | 1.1; 1.3; 1.0 | 0.6; 0.7; 0.7 | 0.5; 0.6; 0.5 | 0.4; 0.6; 0.4 |
| | `rm` | 9.9; 9.6; 11.5 | 1.6; 4.2; 3.5 | 2.0; 4.0; 3.6 | 0.4; 1.9; 1.1 |
| `Chunks` | `verify` | 8.7; 8.5; 8.3 | 5.2; 5.6; 5.5 | 1.5; 1.6; 2.9 | 0.9; 0.8; 2.0 |
| | `download` | 15.1; 16.2; 16.5 | 8.7; 9.3; 8.8 | 3.4; 3.1; 7.4 | 1.7; 1.9; 3.1 |
| | `--include` | 2.6; 2.4; 2.6 | 1.6; 1.7; 1.8 | 0.6; 0.8; 1.0 | 0.5; 0.8; 0.9 |
| | `rm` | 10.1; 10.6; 10.3 | 2.5; 1.9; 2.5 | 2.1; 2.6; 7.2 | 0.9; 0.5; 1.1 |
| `SmallRuns`, scale 0.3 | `verify` | 5.3; 5.3; 5.5 | 5.6; 5.5; 5.7 | 1.2; 0.9; 1.7 | 0.6; 0.6; 0.7 |
| | `download` | 28.7; 27.8; 28.3 | 27.1; 27.5; 27.8 | 4.0; 5.1; 7.8 | 3.8; 3.3; 4.8 |
| | `rm` | 2.9; 3.0; 2.9 | 2.7; 2.6; 2.6 | 0.5; 0.4; 0.5 | 0.7; 0.7; 0.8 |
| `Large` | `verify` | 3.9; 3.6; 3.4 | 4.2; 4.4; 4.1 | 0.5; 1.1; 0.8 | 0.8; 1.5; 1.1 |
| | `download` | 4.3; 4.6; 4.8 | 4.7; 4.8; 5.3 | 1.0; 1.3; 1.6 | 1.2; 1.7; 1.5 |

`Tiles` and `Chunks` were measured before the fixes for slow links, below. Two later runs of `Tiles` had the same CPU times, and far less favourable wall times:
`verify` took 0.9 and 1.0 s on v0.4.0, and 0.8 and 1.6 s now; `download` 2.6 and 2.9, and 1.5 and 2.1; `rm` 1.4 and 1.5, and 0.5 and 1.4.
Of 150 interleaved single gets, the median took 60 ms on v0.4.0 and 57 ms now. Of 25 interleaved removals of 32 files, it took 94 and 96 ms.

**`verify` misses its target of 2.5 times.** It is bound by its bytes now: the client decrypts each one twice, for TLS and for the span. Large files, which no batch touches, cost 15% more CPU than in v0.4.0.
The next step would be to send ciphertext [outside TLS](object-format.md#encryption). The client also peaks at 440 MiB instead of 200.

### Each change by itself

One or two runs each, on 25,600 files like `Chunks`.

| Change | Before | After |
|---|---|---|
| Batched lookups and joined reads: CPU of `verify` | 9.3 | 4.7; 4.7 |
| The same, of `verify --quick` | 3.2 | 1.2 |
| Batched fences and deletes, with the listing: CPU of `rm` | 9.8 | 1.5 |
| Batched renewals: CPU of `undelete --recursive` | 30.8 | 32.3. **No visible gain:** each file still takes a lookup and a log entry for its undelete, which has no batch |
| Decrypting one member at a time: the client's peak, MB | 443 | 395, and no change of CPU |
| `openat2`, a plain `lstat`, and no mutex around `mkdir`: the client's CPU for `download` | 8.0; 7.1 | 5.8; 5.5 |
| An early `syncfs` after each 2,000 files: wall time of `download` | 2.4; 2.8 | 1.5; 3.3. **Not shown:** a disk in memory has little to overlap |

## What failed

- **Slow links.** At 60 KB/s, 16 reads of 1 MiB timed out, and so did a first window of 1,024 inline files. Joined reads now share the window of packs, and the first lookup has 256 files.
  With 1 MiB in flight the test still failed now and then, probably for its hedges. With a quarter of that, it passed 90 of 90 runs.
- **The audit log** paused for 250 ms between its syncs, in which batched deletes can exceed its queue. An eighth of the queue now ends the pause. In the removal of a million files, each server then logged every delete.
- **At most four concurrent creations of files** changed nothing on ext4 with a journal. Without one, and after many deletes, 67% of a download's CPU was in the kernel's `recently_deleted`.
- **16 or 32 MiB in flight instead of 64** saved at most 0.3 s of CPU.
- **One shared pool for buffers above 80 KiB** cut the peak of `verify` from 424 to 235 MB, and its page faults by 44%, since `sync.Pool` keeps a buffer of each size for each processor.
  With 128 KiB, `Large` took the same CPU and perhaps more time. It also affects every server, so it needs an idle machine to decide.

## At 1,000 servers, with one down

A window takes at most 4 requests to each of 32 metadata servers, and about 256 reads, instead of 16,384 lookups and as many reads. A page of a removal takes 256 listings and 256 entries for 131,072 objects.
If a storage server is down, the reads that touch it decode from k fragments, as a get does. If a metadata server is down, a window waits for the elections of its shards, while the previous window is read.
