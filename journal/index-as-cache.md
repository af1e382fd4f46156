# The index as a cache, and disks that cannot be written

## Problem

A hard disk depended on the flash that held its index. Full flash blocked its checkpoints until it refused writes. Frozen flash made
it count as hung, and kept its lock across a restart. Drained flash could not be unmounted. A full hard disk whose flash was lost
filled its reserve with a partial index, and never opened again. Separately, a read-only disk served nothing, although its fragments
could be the last ones.

## Moving

| Option | Result |
|---|---|
| Close the store, copy the files, reopen | Rejected: the disk is offline for the copy of up to 6 GB, and is then audited. |
| Copy Pebble's files while it is open | Rejected: Pebble's checkpoint writes to the same file system, and waits for a manifest write that may be the failed one. |
| Copy the rows within a checkpoint | Chosen. Only checkpoints write the database, so the source is constant, and it needs only to be readable. |

`BenchmarkIndexMove` moved 10.5 million rows (633 MB) in 8.8 s on tmpfs, in one run. It was not measured on a hard disk. Changes
collect in memory meanwhile, up to the existing limit of 262,144.

A failed write used to return its error to Pebble, which retries a flush without a delay. The write now blocks until the database is
closed, which keeps the database readable for the copy. Calls to flash run on their own goroutines with timeouts, and through the
flash disk's monitor, so `status` shows the flash as hung. Using that disk's gates instead of timeouts was rejected: its watchdog has
ended when it is unconfigured or the server stops.

## Rebuilding

An index that cannot be read is rebuilt by reopening the store, which serves reads as they become known. Accepting writes meanwhile
was rejected: without the index, a write could replace an existing fragment with other content. After a failure of flash the disk is
still reported as online, because a rebuild of 10 to 35 minutes would otherwise start the repair of twelve intact disks.

## Read-only disks

Keeping a failed store open for reads would not cover a restart, and would keep a failed disk from being unmounted. So there is one
mechanism for both: a second, read-only store that is opened on demand and closed when idle. It takes no lock, so attempts to open the
disk for writing continue beside it. The disk stays offline in the map, which needs no new protocol state: clients already try an
offline disk last, and repair empties it.

The guess that repair needed no change was wrong. It judged stripes by the map, so with two servers lost and one read-only disk, 4 of
40 stripes were readable and yet never rebuilt. It now asks offline disks about the stripes that would be unreadable without them.
