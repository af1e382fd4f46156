# Segment write path: buffering, preallocation and group commit

Method: `go test ./internal/segment -run '^$' -bench Write -benchtime 1x -segment.directory DIR`. Eight
stores share one file system under a closed loop: `serial` has one 32 KiB writer per store, `small` has
32, and `large` has four 4 MiB writers. The variants are in commit e77a910 (64 MiB segments) and were
removed in 679a800. Each cell is the range of three alternated runs, of 1.5 s on disk and 0.5 s on tmpfs.

The machine is a 32-core VM that other work loaded throughout (load average 13 to 24). Its ext4 has no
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
