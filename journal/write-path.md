# Segment write path: buffering, preallocation and group commit

Method: `go test ./internal/segment -run '^$' -bench Write -benchtime 1x -segment.directory DIR`. Eight
stores share one file system under a closed loop: `serial` has one 32 KiB writer per store, `small` has
32, and `large` has four 4 MiB writers. The variants are in commit e77a910 (64 MiB segments) and were
removed in 679a800. Each cell is the range of three alternated runs, of 1.5 s on disk and 0.5 s on tmpfs.

The machine is a 32-core VM with background load throughout (load average 13 to 24). Its ext4 has no
journal and is mounted with `discard`. Preallocation may do better where an append costs a journal
commit; that was not measured.

## On disk

fio, with 8 jobs of buffered 512 KiB writes and an `fdatasync` after each: 949, 1,478 and 1,557 MiB/s.

| Variant | `serial` p50, ms | `small` MiB/s | `small` CPU per write, µs | `large` MiB/s | `large` CPU per write, ms |
|---|---|---|---|---|---|
| **Buffered, commit at once** | 0.92–0.98 | 1,551–1,660 | 64–68 | 1,757–1,906 | 7.6–9.2 |
| `O_DIRECT` | 0.85–0.88 | 1,090–1,171 | 48–51 | 1,449–1,550 | 2.3–2.5 |
| `fallocate` 8 MiB ahead | 0.87–1.16 | 918–1,374 | 97–130 | 1,289–1,861 | 9.3–14.1 |
| `ftruncate` 8 MiB ahead | 0.84–0.98 | 1,469–1,535 | 66–68 | 1,661–2,059 | 8.1–11.3 |
| 1 ms pause between commits | 2.09–2.12 | 1,207–1,315 | 48–58 | 1,811–2,036 | 7.4–8.0 |

The `fallocate` variant also left 13% more allocated, because it did not trim sealed segments.

## On tmpfs

| Variant | `serial` p50, µs | `small` MiB/s | `small` CPU per write, µs | `large` MiB/s |
|---|---|---|---|---|
| **Commit at once** | 25–26 | 7,125–8,243 | 37–38 | 6,335–8,523 |
| `fallocate` | 11 | 6,014–7,400 | 40–43 | 6,261–7,348 |
| 100 µs pause | 173–183 | 4,687–6,649 | 34–35 | 6,135–7,134 |

## Decisions

- **Buffered I/O.** It matches fio, and a pipeline that reads what was just published finds it cached.
  Direct I/O was expected to be faster. It was 17 to 30% slower, although it used a quarter less CPU for
  small writes and 70% less for large ones. It would suit large fragments on a server that is short of
  CPU and whose data is read much later.
- **No preallocation.** It gained no throughput. On tmpfs it moves page allocation out of the median write
  but not out of the total.
- **No commit delay.** Whatever arrives during a sync forms the next commit, which gave 16 writes per
  sync under load. A pause saves up to a quarter of the CPU and doubles the latency of a lone writer.
- **Small and large commits alternate**, and a commit holds at most 4 MiB. With 16 writers of 4 MiB per
  store saturating the disk (`mixed`), a 32 KiB write took 17 to 25 ms at p50 and 34 to 55 ms at p99. In
  one queue it would follow 64 MiB, about 300 ms at that rate (calculated). Going lower needs a second
  active segment, and so a second position in the checkpoint and the collector; that was not built.

In a profile of a storage process under `peak` on tmpfs, `pwritev` and `preadv2` took 17% and 14% of the
samples, and the rest of the commit and read paths 5% and 3%. Two thirds of `pwritev` was page allocation.

## The waits in a small put

A trace showed a put waiting for a 2 ms sleep, a journal commit of the file system, and its slowest fragment. Each remedy was measured
alone, on 32 idle cores, in three alternated short runs:

```sh
scripts/bench-local.sh DIR --workload peak --rate 3000 --keys 1000 --clients 64 --warmup 2s --duration 5s
scripts/bench-local.sh DIR --workload peak --processes 8 --keys 2000 --warmup 1s --duration 5s   # closed loop
```

| ext4 without a journal | Put p50, ms | Put p99, ms | Storage CPU, µs/op | Written, MiB/s | Closed loop, 1,000 ops/s |
|---|---|---|---|---|---|
| Taken for a hard disk | 5.8–6.1 | 8–9 | 476–522 | 103–107 | |
| **Not taken for one**: the base of the rows below | 4.1–4.5 | 10–18 | 560–569 | 113–117 | 22, 35, 36 |
| **The committer writes the replies** | 3.9 | 10–12 | 516–525 | 116–117 | 27, 33, 37 |
| The sync releases its Go processor at once | 3.7–3.9 | 9–14 | 538–579 | 113–119 | 33, 34, 37 |
| 1 MiB of zeros is written ahead | 3.8–4.1 | 13–15 | 516–535 | 190–194 | 32, 31, 30 |
| One spare fragment | 3.7–4.2 | 7–17 | 589–631 | 137–146 | |

| ext4 with a journal, on a loop device that all servers share | Put p50, ms | Put p99, ms |
|---|---|---|
| Taken for a hard disk | 10.6–10.9 | 15–18 |
| **Not taken for one** | 9.1–9.6 | 13–14 |
| 1 MiB of zeros is written ahead | 5.6–6.0 | 12–15 |
| One spare fragment | 9.2–9.7 | 14–15 |

The bold rows are kept. The zeros and the spare are in the commit "Try zero-filled segments and a spare fragment".

- **Virtual disks.** A hard disk also defers its holes by 45 s, beyond the end of these runs. That probably explains the first row's
  lower CPU and p99.
- **Releasing the processor** gains about 0.3 ms, but needs `go:linkname` into the runtime.
- **The spare fragment** gained nothing, for a fifth more bytes. On a disk and cores with background load, at 2,000 ops/s, it raised the
  put p99 from 16–21 to 26–29 ms. The servers share one device here, so their stalls coincide; independent disks would favour it more.
  It would also let a committed stripe name a fragment that never became durable.

### Why segments are not recycled

A synced write of 36 KiB; the median in ms of each of three rounds, on a loaded machine:

| | ext4 without a journal | ext4, loop device | XFS, loop device |
|---|---|---|---|
| Append | 0.75–0.78 | 2.0–2.4 | 1.9–2.3 |
| After `ftruncate` | 0.63–0.70 | 1.9–2.9 | 2.1–2.2 |
| After `fallocate` | 0.60–0.74 | 2.0–2.9 | 1.8–2.5 |
| Overwrite | 0.41–0.50 | 0.63–0.80 | 0.79–1.0 |

So only a block that has been written before, and is still allocated, avoids the journal. There are four sources of those:

| Source | Result |
|---|---|
| The files of emptied segments | There are none. In two minutes of `peak` at 3,000 ops/s, the stores wrote 10,703 MiB, punched 8,482 MiB and unlinked no segment. A segment is mostly holes by the time its last fragment is deleted, unless reclamation waits for that. A store that only grows has no dead blocks at all. See below for segments that are emptied by copying. |
| Zeros written ahead | It works, as above, but writes each segment twice. That doubles the wear of flash, and `peak` is already [limited by the disk's bandwidth](disk-bound.md). |
| `FALLOC_FL_WRITE_ZEROES`, which has the device zero the blocks | All three file systems refused it on these devices. It is the one to try on NVMe, and needs no change of the format: recovery skips and punches zeros. |
| Dead ranges inside live segments | Not built. Recovery and tombstones rely on later commits having greater positions, and a `sendfile` that races the reuse would send another bucket's data. |

### Recycling, built and removed

The commit "Try recycling segments" punches no holes on flash. It seals segments at 16 MiB, copies the live fragments out of one 6 s after its first delete,
and renames the emptied file to a later segment. Exploratory runs of 8 to 10 s, after 20 to 35 s of warm-up for the recycling build:

| Without; with recycling | Put p50, ms | Queue and service time of the slowest fragment, ms | Written, MiB/s |
|---|---|---|---|
| ext4 without a journal, 3,000 ops/s, two alternated runs | 4.9–5.1; 5.2–5.3 | 1.8; 1.7 | 121–122; 161–166 |
| ext4 with a journal on one shared loop device, the same | 17.2–17.9; 15.7–16.6 | 11.1–11.2; 9.1–10.3 | 109–110; 174–183 |
| 18 storage machines with a journal, 14,250 ops/s, one run | 21.5; 22.4 | 6.9; 6.5 | |

It gains at most 2 ms, on one file system, for 35 to 65% more bytes written. The likely reason is that the copies append to new files and the delete log grows,
so the journal still commits often, and a sync waits for the device's flushes. It also delays reclamation, and a rebuilt index would find deleted fragments again.
Its safety at a power loss was therefore not tested.
