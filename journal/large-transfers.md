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
- **Parallel writes within a disk** would lift the bound on tmpfs, but recovery relies on one commit at a time.

## The comparison

- SeaweedFS first ran `peak` at about 500 ops/s, with puts that took 35 s: overwrites of a popular key wait
  for its lock. With puts to new keys it reached 3,192 ops/s, hence the `peak-new-keys` row.
  One S3 gateway gave 1,751, so it gets four.
- Reno in cpstore alone would have left only the peers paced. The comparison sets it for all, in a network namespace.
- In `contention`, the readers starved MinIO's writers, and they ran until the last swap ended, so a 2 s run
  lasted until the 2 minute timeout. They now stop on time. MinIO still makes under one swap a second.
