# Large transfers

The first `large` run on 32 idle cores (tmpfs, concurrency 8) gave 5.9 GiB/s of gets and 3.8 GiB/s of puts,
with half the cores idle. Figures marked "loaded" come from 10 cores of a machine with a load average
of 60 to 120, where the same build varies by a factor of two. They show a direction and no more.

## Roofline

Passes over each byte, with 4+2 coding:

| | Client | Kernel and server |
|---|---|---|
| Get, before | Receive, block checksum, object checksum | `pread`, copy into zeroed socket pages |
| Get, now | The same | None: page references only |
| Put | Read the source, object checksum, encode, 1.5 × (block checksum, copy into zeroed socket pages) | 1.5 × (receive, verify, copy into new page cache) |
| Get through S3 | The gateway adds a send and the S3 client a receive | |

A get must copy once and hash twice. In a profile those take 32% of the CPU and the generator's own
verification 10%; the rest is mostly page references (4 KiB each on tmpfs) and wake-ups. So about a factor
of two remains, and it is in the kernel.

A put on tmpfs spends 39% of all CPU in the committers' `pwritev`, three quarters of it allocating pages.
Each disk has one committer and tmpfs locks the inode for a write, so six disks bound the rate whatever
the number of cores. A server with several disks has that many committers.

## Changes

| Change | Why | Own gain (loaded) |
|---|---|---|
| Reno on loopback | The kernel's default was BBR, which paces with a timer per connection | With `sendfile`: gets 4.5 → 8.1 and 4.9 → 9.3 GiB/s. Without it: none that three runs could show |
| `sendfile` for reads above 256 KiB on plain TCP | The server's two copies and the client's one were 29% of the profile | Gets 6.1 → 8.9, 3.2 → 4.2, 3.4 → 4.6 GiB/s. None under BBR |
| Up to 4 bulk connections | One goroutine at each end copies a connection's bytes | Gets 8.9 → 7.3, 4.2 → 5.3, 4.6 → 5.7 GiB/s: not established on 10 cores |
| 1 MiB pipes for `put -` and `get -` | 64 KiB pipes switch context too often | Put 0.66 → 1.23, get 0.63 → 1.90 GiB/s (one run each; the second also had Reno) |
| Sync a downloaded file in the background | The disk was idle until the final sync | 2 GiB to ext4: 3.13, 2.23, 2.62 → 1.22, 1.15, 1.31 s |

`sendfile` must not wait for the disk, because it holds the connection. The reader goroutine first asks
`cachestat`, and otherwise reads the range by sending it to `/dev/null`, which also reports an I/O error
before the reply has begun. Cold gets of 2 GiB took 1.12 to 1.28 s before and 1.15 to 1.27 s after. A
fragment that is punched after that check arrives as zeros. The client's block checksums reject it and
the client decodes around it, as for any corrupt fragment.

## Where it stands (loaded, tmpfs, one run each)

| Measure | Result |
|---|---|
| `large` put; get, GiB/s | Native 2.12; 9.27. S3 1.19; 4.22. MinIO 1.02; 5.06. SeaweedFS 0.42; 5.17 |
| 20 GB through a pipe | Put 0.72 GiB/s with 183 MiB of RSS; get 1.43 GiB/s with 92 MiB |
| 2 GB through a file | Put 1.47, get 1.32 GiB/s |
| 2 GB to `/dev/null`; with two servers killed | 7.16; 4.54 GiB/s |
| 10,000 files of 64 KiB, up; down | 3.4; 1.3 s. s5cmd on MinIO 16.3; 16.4 s, on SeaweedFS 12.8; 4.5 s |
| `cpstore version`; `cpstore stat` | 11.5; 15 ms |

## What did not help

- **`sendfile` alone** changed nothing (4.5 GiB/s both ways). The limit was pacing, which a flat profile
  shows only as wake-ups and soft interrupts.
- **A read-ahead of 4 MiB instead of 32**, so that buffers stay in the L3 cache; **1 MiB fragments**; and a
  **1 GiB memory budget**: all within the noise of the loaded machine.
- **The object checksum** copies through a 1 KiB buffer inside `xxh3.Hasher` after its first write (9% of a
  get, cache misses included). Avoiding that needs a fork of the library, so it stays.
- **Parallel writes within a disk** would lift the bound on tmpfs, but recovery relies on one commit at a time. They were
  built later, with a segment each (`parallel-commits.md`).

## The comparison

- SeaweedFS first ran `peak` at about 500 ops/s, with puts that took 35 s: overwrites of a popular key wait
  for its lock. With puts to new keys it reached 3,192 ops/s, hence the `peak-new-keys` row.
  One S3 gateway gave 1,751, so it gets four.
- Reno in cpstore alone would have left only the peers paced. The comparison sets it for all, in a network namespace.
- In `contention`, the readers starved MinIO's writers, and they ran until the last swap ended, so a 2 s run
  lasted until the 2 minute timeout. They now stop on time. MinIO still makes under one swap a second.

## Puts in a steady state

`large` used to end after 96 objects, in under 2 s and before any reclamation. It now overwrites them. MinIO cannot do that for
30 s on tmpfs: it keeps replaced versions in `.trash`, and `MINIO_API_DELETE_CLEANUP_INTERVAL=1s` did not keep the file system from
filling. A loop per drive that empties `.trash` did, at no cost to its rate (2.80 GiB/s, against 2.79 over 8 s without it).

| Change | Own gain on 5 cores, three alternated runs of 5 s |
|---|---|
| Hash the source in 256 KiB reads, and each block as it is encoded | Client CPU per put 48.6–49.3 → 41.5–42.7 ms; 1,699–1,783 → 1,819–1,908 MiB/s |
| `tcp_notsent_lowat` of 128 KiB, to keep socket pages in the cache | None: 1,715–1,886 MiB/s. Not kept |

What remains is mostly the kernel's: allocating and filling tmpfs pages (39% of a profile on 5 cores), freeing them (10%) and the
sockets (24%). On 32 cores a GiB costs 6 CPU seconds against 2.6 on five, and the pure memory passes slow down most, by a factor of 3. That suggests
a bound in memory bandwidth, which was not measured directly.

## A large get to a file

The 0.28 GiB/s were not the store's. A program that only writes 3 GiB to ext4 has the same rate whenever the page cache grows into
memory that the host must first fault in; it then spends 13 s of CPU in `write`. Three alternated runs on a loaded VM:

| Write-back | MiB/s |
|---|---|
| One sync at the end | 245, 294, 229 |
| A background sync every 64 MiB, as before | 240, 649, 1,393 |
| `sync_file_range` | 1,475, 431, 1,309 |
| `O_DIRECT`, one write at a time | 873, 1,053, 1,036 |
| Write back and evict, 64 MiB behind the writer | 1,754, 1,907, 1,803 |

Always evicting would make a pipeline read its input from the disk again, also where new pages are cheap. So eviction begins only
when the writes fall 50 ms behind 1 GiB/s. With memory that had been used before, a 3 GiB get took 1.7 to 1.9 s with and without the change.
On a fresh VM the old client wrote 10.0 GB in 30 s, and the new one 20 GB in 21.1, 10.6 and 9.9 s.

## Latency

In simulation with 3 ms round trips, a 1 MiB window per connection and no bandwidth limit, 64 MiB take 48 to 57 ms to put and 44 to
48 ms to get, and 256 MiB take 93 and 90 ms. So round trips allow one transfer 1.1 GiB/s at 64 MiB, and over 4 GiB/s for each further byte.
The pipelining was left unchanged.

## Puts on separate machines

On 30 storage machines, `large` puts reached 69% of `netfloor`'s plain TCP. The trace of the median put had 917 of its 1,581 ms in a disk's queue.
A committer needed 22 to 24 ms to copy a 4 MiB fragment into the page cache, and 6 to 7 to sync it. That copy was 56% of the server's CPU time.
It is slow in a virtual machine whose host must fault the pages in, and it runs on one core for each disk.

| 18 storage machines, one exploratory run of 8 s each; plain TCP had 54 | Puts/s | Write; sync of a fragment, ms |
|---|---|---|
| Through the page cache | 28 | 22; 5–7 |
| The same 25 s later, with memory that had been used | 35 | 10–11; 6–7 |
| Write-back starts after each MiB | 27 | 28; 5 |
| Always direct I/O | 51 | 5; 4 |

Direct I/O for every large write would send the first read of a new run to the disks, and is [slower](write-path.md#on-disk) where the device is the limit.
So a commit uses it only if more large fragments are queued, and the last cached commit took longer to write than to sync. A commit that empties the queue is cached,
and measures both times again. A hard disk never uses it.

With that rule, 30 storage machines had **68 puts/s (4,360 MiB/s), and plain TCP had 68**. That is one run of 30 s after 12 s of warm-up, beside a floor of 15 s.
The mean queue time of two sampled servers was 12 and 20 ms, against 224 and 412 on the first machines.

```sh
$fleet floor tcp --workload large --mix put=1 --data-fragments 8 --concurrency 68 --clients 17 --duration 15s
$fleet bench large --workload large --mix put=1 --concurrency 68 --clients 17 --warmup 12s
```

**The cost** is that the first read of such a fragment uses the device. Four machines of 8 cores each ran a local cluster on one disk, with
`large --keys 16` for 7 s: once without the rule, and then twice with it. The two builds also differ in unrelated changes.
The Raft log shared that disk, and the median commit took 13 to 20 ms instead of 6 to 12.

| | Put p50, ms | Get p50, ms | Get p99, ms | Operations/s, mostly gets |
|---|---|---|---|---|
| Without | 481–614 | 48–58 | 82–110 | 73–88 |
| With | 307–442 | 49–66 | 96–610 | 57–83 |

Durability is unchanged: the same bytes go to the same offsets of the same file, and the same `fdatasync` precedes the acknowledgement.
A fragment that is not a whole number of pages, or a file system without direct I/O, takes the cached path.
