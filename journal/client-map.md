# A compact map, cached on disk

**Problem.** Every command fetched the whole cluster map: 370 KB for `ls` at 2,880 disks, so about 3 MB at 24,000, and with an admin key
all access keys too. The caps were 20,000 disks and 10,000 keys. Every node wrote the whole map again every 10 s while it changed, and
after each revocation.

## What a client receives

| Option | Result |
|---|---|
| Fetch the disks only when a put or get needs them | Not built. It helps `ls` alone, and adds a round trip to the first get. |
| Omit what only nodes need | About 34 bytes a disk by count of the fields, so still 800 KB. |
| That, with space rounded to 7 bits, under Zstandard | **Chosen.** 123 KB for 24,000 disks with uniformly random free space (`TestRepeatedCommandReceivesOnlyChanges`). |
| A columnar encoding | Not built: a second schema for every later field. The compact form is a list of cleared fields, so a new field reaches clients by default. |

A disk keeps its path only where `IsProvisional` needs it. That can change without a change of the disk's own record, so every delta repeats those few disks.

## The cache

| Option | Result |
|---|---|
| Use the file at once, and refresh in the background | Rejected: a deleted bucket or a replaced cluster would answer from the file. |
| Trust the genesis ID and the epoch | Rejected: a cluster that is restored from snapshots of its machines repeats both. |
| Chunks addressed by content | Rejected: 100 scattered space updates touch most chunks. |
| A delta with the SHA-256 of the resulting map | **Chosen.** One rule covers damage, foreign files, recoveries and lagging servers. |

**Why it is safe.** The router installs exactly the map that it has hashed, and only if the hash equals the one that an authenticated server
computed from its own map for this key. So it has what a complete reply would have given. Otherwise it deletes the file and asks again.

The first request travels inside the handshake, which had no room for a message. Without that, the cache would have cost each command a round trip.
A reply below 8 KiB is not saved, so small clusters leave no file, and most commands write none. v0.4.0 ignores the new fields in both directions.

| Bytes that `ls` receives, with TLS and packet headers | Before | First | Repeated |
|---|---|---|---|
| 2,880 disks (too small for a file) | 369,798 | 20,451 | 20,452 |
| 7,200 disks | | 56,184 | 13,351 |
| 14,400 disks | | 37,778 | 12,810 |

These disks share one file system, so their space compresses better than real ones. The cache cannot lower a command's CPU time: it still decodes every disk.

## The caps

They rose to 50,000 disks and 32,000 keys. The old byte limit existed so that a change of every disk fitted in one log entry of 4 MiB.
A larger entry would have touched the log, the transport and their memory bounds. Instead, a plan changes at most 1 MiB of disks, and a batch has at most 128 changes.
Only the three requests with which a recovery installs a map may exceed 4 MiB.

**Review.** A model that had not written the code read the bound of 0.5 MiB on each of the three later steps of a plan. Each step deselects its disks, so the next plans finish it. It did not measure the largest plan.

## What a change costs

- Space updates that are not urgent were unbounded. In a young cluster nearly every disk changes by 2% in 10 s, which sent the map to every process. Now 512 disks take turns.
- A node saves the changes since its complete file, and rewrites that once those saves add up to its size. 100 single changes of 1,000 disks took about 3 complete writes instead of 100.
  If the changes are corrupt, both files are discarded, since the older map alone could lack a witness's seal.
- Each process still copies one pointer per disk for a change of a disk, and a client then builds its pickers again. Other changes no longer cause that.

**Review.** A model that had not written the code found no defect in the cache or the two files. But finished drains, replaced disks and returned disks were outside the plan's bound: 50,000 of them made an entry of over 6 MB, which would have stopped every plan. Each now has 512 KiB (`TestPlansThatChangeMostDisksOnceFitInLogEntries`). Three more were unbounded, and are no longer:

| Change | Bound |
|---|---|
| A maintenance that reactivates about 34,000 lost disks | It changes a bounded part, and the plans do the rest. With this fourth such step, each has 384 KiB |
| A batch of drains of as many | A batch whose entry is too large is halved, whatever its requests. An estimate for each kind of request would have needed upkeep |
| A plan that changes 4,096 nodes with labels of 1 KB each | All nodes' records may have 1 MiB, which a registration checks. A budget in the plan would not have covered a maintenance or a new rack rule |

**Review.** Another model read these three bounds and found no defect: a batch is halved before anything is proposed, and each half is applied to a new draft. It ran no map of that size, and did not check that every request's function can run twice.
