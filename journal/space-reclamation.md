# Returning space: hole punching against compaction

About 1% of fragments are scattered orphans, and their space must return within minutes. Overwrites and
deletes can kill most of a segment. The method and the machine are those of `write-path.md`, at a load
average of 24 to 120, so only alternated runs are comparable. In the `orphans` case 1% of the 32 KiB
fragments are deleted, and in `churn` 90%, each after a random delay.

## Punch every second, or only compact

Compaction copied segments that were less than half live (commit e77a910; three runs of 4 s each).

| Case | Policy | MiB/s | p99, ms | Allocated per stored byte | Written per data byte |
|---|---|---|---|---|---|
| No deletes | | 944–1,351 | 13–16 | 1.008 | 1.008 |
| `orphans` | Punch | 1,266–1,398 | 11–13 | 1.009 | 1.008 |
| `orphans` | Compact | 1,179–1,279 | 11–15 | 1.015–1.016 | 1.008 |
| `churn` | Punch | 681–776 | 14–23 | 1.07–1.08 | 1.008 |
| `churn` | Compact | 1,015–1,131 | 36–60 | 1.43–1.67 | 1.15–1.20 |

Compaction never returns an orphan, so punching is required, and at 1% it costs nothing measurable.
Under `churn` it took 40% of the write throughput. On tmpfs the two policies overlapped (3,357–4,762
against 3,050–5,217 MiB/s).

## A wrong guess: the file lock

A punch holds the inode's lock, so the first suspect was punching the segment that is being written.
Commit d2b382c seals it first (three runs of 7 s):

| Variant | MiB/s | Time per punch, ms |
|---|---|---|
| Punch every second | 633–790 | 1.0–1.5 |
| Seal first | 585–621 | 1.0–1.1 |
| Seal first, every 4 s | 672–835 | 1.1–1.3 |

A punch took a millisecond in sealed segments too, so the lock is not the cost. The likely one is the
device: ext4 without a journal issues each discard synchronously. Only fewer holes help. The maintainer
was also punching nearly all the time, so deletes waited behind it.

## Chosen: punch within a time budget, defer the rest

Commit c0c47e5. Garbage is punched after a second while that takes at most 2% of the time. Beyond that,
small garbage waits for up to 45 s, so that holes merge or the segment empties. A segment that is then
less than a quarter live is copied if its survivors are smaller than 96 KiB per hole. That figure is an
estimate: about 7,000 holes a second displaced 600 MiB/s of writes.

| `churn` | Policy | MiB/s | p99, ms | Allocated per stored byte | Written per data byte |
|---|---|---|---|---|---|
| 10 s, three runs | Punch every second | 466–622 | 24–40 | 1.03–1.04 | 1.008 |
| 10 s, three runs | Budget | 878–916 | 22–28 | 2.8–3.2 | 1.008 |
| 70 s, one run | Punch every second | 543 | 44 | 1.02 | 1.008 |
| 70 s, one run | Budget | 693 | 62 | 3.3 | 1.062 |

The short runs flatter the budget, because they end before the deferred work is due. The long ones
include it, but ran once each and under different outside load. They flatter the old policy: its process
needed over a minute more to finish, so it had probably fallen behind on deletes, and a fragment that is
not yet deleted counts as stored.

The price is up to 45 s of garbage, bounded by 1/16 of the free space per store, and a worse p99 while
segments are copied. Delete logs are now kept until their garbage is reclaimed; otherwise each checkpoint
would force all the deferred punching at once.

Not measured: ext4 with a journal or without `discard`, XFS, and hard disks. The budget follows the
observed cost of a punch, but the 96 KiB constant does not.

## File systems on which a hole frees nothing

The share of the punched bytes that `statfs` showed as freed, after punching a tenth of the fragments of a file
with a segment's layout (loop devices, Linux 7.3, one run):

| File system | 8 KiB | 32 KiB | 256 KiB | 4 MiB |
|---|---|---|---|---|
| ext4, XFS | 100% | 100% | 100% | 100% |
| ext4 with 64 KiB clusters | -4% | -2% | 77% | 98% |
| XFS with 64 KiB blocks | 0% | 0% | 77% | 98% |
| btrfs | 0% | 0% | 0% | 0% |

v0.1.0 reported 12,800 KiB as reclaimed where -192, -64 and 76 KiB were freed. Neither obvious probe is enough: `statfs`
gives a block size of 4 KiB for `bigalloc`, and on btrfs `st_blocks` fell by 100%. So the store measures `st_blocks` and
knows btrfs by its type. It would miss btrfs below overlayfs.

| Option | Why not (reasoned, not built) |
|---|---|
| Refuse the disk | Existing disks must open, and `cpstore dev` must run on a laptop with btrfs. |
| Align fragments to the block | Doubles the space of a 32 KiB fragment, and does not help on btrfs. |
| Compact into the active segment, as for sparse ones | With 1% of new writes aborting, every segment that receives survivors gets garbage, so the same data is copied for ever. |

Chosen: rewrite into a segment of its own. A first wave of aborts then costs one copy: 245,760 KiB written in place of
130,072. Each later delete can cost another, so these file systems remain a poor choice. Reserving the target seals the
active segment early, so small segments are merged.

## A hard disk that is saturated by reads

After 20 minutes of saturating gets, aborted space returned at 27 minutes, while the age gauge read 0. Each scrub read was charged three
times its wait, but repaid at most one second, so the debt grew without bound and hole punching never got its turn.

Capping the debt is not enough: the scrubber would hold it at the cap forever. Those operations now add only the debt that they wait for.
Punching then has a third of the time, but each punch also waits behind the reads: 40 punches of 8 s would take 16 minutes. So garbage that is
4 minutes old ignores the share. In simulation those holes are done after 508 s, and after 1,300 s without that rule.
The gauge counted only unconfirmed fragments, and now also covers deleted ones that take space.
