# Opening, retrying and watching each disk

## Problem

No disk of a server served until all were open, so one index rebuild stopped twelve disks. A failed, late or new disk
needed a restart. A frozen disk was never noticed, and the rebuilds that chose it held the repair slots.

## Slots and disks

A slot is a configured path, and a disk is one opening of a store in it. The first design swapped the store pointer of one
long-lived object. A request could then find disk 7, wait in a queue, and be acknowledged by the store that had replaced it.

| Decision | Reason |
|---|---|
| A slot without an open store is registered with no store ID | The control group already treats that as offline. Only another store at the path means "replaced". |
| A registration repeats `open_count` for disks that stayed open | Otherwise each swap makes every shard audit the other eleven disks. |
| A reopened disk is reported online only after its registration | That raises `open_count`, which is what reveals a rollback. |
| The reopening delay doubles from 10 s to 1 h | Each online report restarts `repair_delay`, so a dying disk with a fixed delay would never be rebuilt. A changed directory ends the delay. |
| A refused registration is repeated disk by disk | One foreign disk must not block the one that is added with it. |
| The mount point is read before and after the opening | With a running server, an unmount between the two would register the parent's store under the mount. |

## Hangs

| Option | Result |
|---|---|
| A timeout on a periodic probe | Misses one stuck call, costs a busy hard disk seeks, and cannot tell busy from hung. |
| Fail and reopen a hung store | Simple, but a frozen file system could still serve reads, and each stall would cost an audit. |
| Count the pending calls in a file system wrapper; probe only an idle disk | Chosen. |

The wrapper keeps two generations of counters, so it knows the age of the oldest call without reading a clock. Ages are
counted in polls, so a process that was paused does not declare its disks hung.

A hard disk with 32 active reads of 4 MiB takes about 1.1 s per pass over its queue, and a sync needs about four passes.
That is computed, not measured. The timeout is therefore 15 s while other I/O completes, and otherwise 5 s.

A blocked system call cannot be cancelled, so a gate answers the requests, and their payloads stay with the store. A hung disk
holds at most its write queues (160 MiB), its running commits and 32 reading threads. The queued writes become orphans.
The gate costs a write or an uncached read 0.5 µs and 3 allocations.

Measured with `fsfreeze` on ext4 and XFS loop devices under load (`make test-devices`, one run):

| Event | Shown by `status` after |
|---|---|
| freeze | 5.3 and 5.4 s |
| thaw | 1.4 and 1.1 s |
| late mount, with an index rebuild | 1.9 s |
| empty replacement, holding fragments | 2.1 and 1.9 s |

## What was not expected

Pebble's `vfs.Default.Lock` creates its file under a process-wide mutex. One disk that froze before its opening would have
blocked the opening and closing of every other. `filesystem` now has its own lock.

A thread in an uninterruptible call keeps its process from exiting. The server closes everything else, and can do no more.

## Found in review

| Fault | Fix |
|---|---|
| A collector's round kept a returned store's previous disk ID. A leader with a stale map then declared its new fragments dead. | The ID is compared again after the verdicts arrive. |
| For up to a second after a swap, a store acknowledged writes from the other disk's directory, and overwrote its index. The harness swaps in only empty directories. | `FORMAT` is checked for each new file and checkpoint. A check within Pebble's calls would cover compactions too, but would block them on a hung disk. |
| Eight copies from or to a hung disk held all of a server's slots. | A hang releases the slot, and a hung source is read from other servers. |
| v0.1.0 ignores summaries and the link to an external index, and its rebuild reuses segment numbers. | Its index version discards the summaries, and a skipped segment discards the external index. |
