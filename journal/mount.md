# The mount

Each job copied a run before it read a byte. The S3 mounts were no way out: they show the files of an unfinished publish, cache listings
past its commit, and lose links, modes and times. [The manual](../docs/guide/mount.md) has the behaviour, and [the extent reader](extent-reader.md) the reads within a file.
[A later entry](mount-round-trips.md) replaces the sizes, the costs and the read-ahead below.

All times below are from one shared 32-core VM with a load average of 30 to 140, a local cluster with TLS and 256 shards, and data on tmpfs. They locate bottlenecks, and are no results.

## Why it is safe

1. **No file of an unfinished publish is visible.** Every publisher since v0.3.0 commits only immutable files. The mount shows an immutable object only as an entry
   of a manifest that [`watch --runs`](watch.md) would report. A directory outside of runs exists only if a lookup or a listing has just found a plain object or a run below it.
   A prefix's own run is never such evidence, or its empty directory would outlast it.
2. **A run is whole.** Its entries come from one version of its manifest, and not from a listing. The node of its directory holds that version, and so do all nodes below it.
   So only one name changes at a commit or a removal. Where the mount point is inside a run, that is several names: the kernel may cache none of them,
   and they are resolved from one observation of the manifest. A prefix has one such request in flight, so observations never go back in time.
   Such a mount, like every directory's node, shows only the [first run](bugs/mount-root-mixes-runs.md) of each prefix.
3. **A run appears at once.** A name is reported absent only after requests that began during the call. Below a run, the kernel and a segment (below) may each be a little older.
4. **A file has the listed content.** An open accepts a current or retained version only with the manifest's size and checksum. A multipart object has no such checksum. It is accepted
   if it is the immutable version that an immutable manifest lists, and otherwise only after a whole read.
5. **The page cache never mixes versions.** The kernel keeps one for each node ID. An ID is never reused, and stands for one version of a key, or for one entry of one version of a manifest.
   Nothing is ever invalidated, so there is no race with an invalidation. A read is never short, since the kernel would truncate the file.
6. **An open file keeps its version** through the read lease of its Reader, or holds all its bytes. The lookup of a plain object already opens it, so an overwrite before the open cannot fail that.
7. **The cache on disk cannot be wrong.** Each load checks an XXH3-128 of the bytes, seeded with the bucket, key, version, write ID, size, checksum and chunk index. So it needs no lock, sync or recovery.
   Only an authorized lookup yields those values, and only the file's owner can write or read it.

`test/mount` checks 1, 2, 5 and 6 under kills, overwrites and removals. Rules 1 to 5 and 7 have mutants.

**At 1,000 servers with one down,** an idle mount sends only lease renewals for its open files. A job inside a run costs one lookup of the manifest every 0.1 s, one lookup for each open and each name outside the manifest, and at most one listing,
of 32 requests, for each active segment every 0.2 s. A dead storage server costs a hedge, and a dead metadata server an election's wait.

## Decisions

| Subject | Chosen | Rejected |
|---|---|---|
| Recognizing a publish's files | The immutable flag, which listings carry and old publishers set. It also hides a Go program's own immutable objects | A new flag, which v0.4.0 does not set. The manifest's intent, which ends with an interrupted publisher, and takes a log entry to read |
| Freshness | A lookup of the manifest when a path is used | A watch: it reports no deletes, and every mount would receive every commit |
| Other keys below a run | Shown, since pipelines publish results there | Hiding them, which would need no listing |
| The manifest | Can be opened, and is not listed, so `diff -r` with the source is empty and a trigger's key exists | |
| Interrupts | A waiting call ends only if its thread has a fatal signal | `EINTR` for each of FUSE's interrupts, which include `SIGCHLD` |
| The cache on disk | Plaintext chunks in one set-associative file, for one user | Ciphertext by pack, as [designed](object-format.md#the-extent-reader): it decrypts at each use, omits layout 1, and needs a trusted writer anyway |
| Library | go-fuse's raw interface, with a node table of 60 lines | Its `fs` package, which identifies nodes by their inode numbers |

## Speed

`bin/runbench Mount/` measures it. The first version had no read-ahead, and listed each directory. The first two rows compare single runs under different loads.

| Bottleneck | Change | Before | After |
|---|---|---|---|
| A listing took 8 to 15 ms, for each directory and each absent name | One flat page, a **segment** of 900 files, shows for 0.2 s that its directories have no other keys | `tar` of `Chunks`: 3.6 ms a file | 0.47 ms, with the next row |
| A lookup and a read for each file | A **walk** fetches up to 128 files ahead. Only a read that misses the caches advances it, so a second `tar` fetches nothing | `tar` of `Tiles`: 1.4 ms a file | 0.47 ms |
| A Reader for each small file | One batched lookup for each refill | 3.3–3.5 s of user CPU for 11,520 files; 6.0–6.6 s | 2.7–3.0 s; 6.7–7.4 s, so no faster on this machine |
| samtools looks for two absent indexes, at 2 ms each, and waited for four reads | The kernel caches an absence below a run for 0.1 s; read-ahead starts at the second read | 100 queries: 1.97 s | 1.38–1.44 s; 0.78 from a local file |
| Each `stat` of a plain object listed `NAME/` | A hint remembers that there was no such directory; a visible directory is confirmed by a lookup of one key | `ls -l` of 3,000: 30 s | 8.9 s |
| Concurrent writes to the cache file spun on its inode's lock | One at a time | 5.2–6.6 s of system time for 2 GiB | 3.5–4.0 s |

A `tar` is now bound by the kernel's three requests for each file: half of the mount's CPU time is in system calls.

### On a loaded machine

Seconds, as the median (range) of three runs at a load average of 55 to 100. The load slowed the S3 mounts' region queries more than ours, so the first row seemed to meet the target of twice their speed.
On an [idle machine](../docs/reference/run-performance.md#mount) it does not. That series has one run of `Chunks` and of `dd`, and none of `Medium`, because the others exceeded the timeouts of 45 to 65 s
that it set for whole `runbench` commands.

| Job | `--scale` | Local files | `cpstore mount` | Best S3 mount |
|---|---|---|---|---|
| 100 region queries, one samtools command each | 0.5 | 0.76 | 1.33 (1.10–1.63) | 2.69 (2.48–2.78) |
| The same in one command | 0.5 | 0.35 | 0.61 (0.59–0.82) | 1.09 (1.07–1.41) |
| `tar` of `Tiles`, 1,446 files | 0.05 | 0.08 | 0.91 (0.77–0.91) | 9.6 (9.4–10.9) |
| `tar` of `Chunks`, 1,538 files | 0.05 | 0.10 | 1.10 (1.10–1.35) | 11.7 (9.8–14.4) |
| `tar` of `Medium`, 150 files | 0.5 | 0.54 | 1.31 (1.18–1.46) | 3.4 (3.0–5.4) |
| `dd` of 2 GB | 0.5 | 0.47 | 2.4 (1.7–5.8) | 4.8 (3.8–5.8) |

In a later series, `dd` took 2.8 s (2.3–3.4), where `get` took 2.0 (2.0–3.4) to a file and 1.3 (0.9–2.2) to `/dev/null`.

### A large sequential read

For 2 GiB, `dd bs=1M` took 1.36 to 1.49 s, of which 1.27 were its own system time: it allocates each page of the page cache, and copies it. `get` took 0.60 to 0.67 s to `/dev/null`, which
touches no page, and 2.1 to 2.5 s to a file. So one reader reaches 45% of the rate of `get` to `/dev/null`, and **misses the target of 70%**. Against `get` to a file, it had 150% here and 72% in a later series. More needs other threads to fill the page cache. None of these was built:

| Option | Why not |
|---|---|
| `FOPEN_DIRECT_IO` | Jobs would share no page cache, and each small read would be a request. A program can choose `O_DIRECT` itself: `dd iflag=direct` took 1.1 to 1.6 s where `get` took 0.5 to 1.1 |
| `FUSE_NOTIFY_STORE` from several threads | It locks pages, uninterruptibly as far as we know. If the mount is killed while one of them awaits a read, it could not exit, and its jobs would hang |
| `posix_fadvise` by the mount on its own files | The same during its `open`, unless a second process does it. It also needs a hidden name for each node, and gaps that show the reader's progress. Advice from a thread of the reader itself, as a bound, took a read from 2.8 s to 1.5–2.0 where `get` took 0.5 to 1.1, so it would miss the target too |
| A larger `read_ahead_kb` in sysfs | It needs root, and the reader still allocates the pages. It should help programs with small reads, and was not measured |
