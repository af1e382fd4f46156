# Retained versions and undelete

## Problem

Any key with a write grant could erase a run, and its fragments were gone five minutes later. A bucket should keep replaced and deleted
versions for a set time. S3 tools expect the same through versioning: stable version IDs, delete markers, and permanent deletion that
makes the previous version current again. Native versions must still only grow (P3).

## Options

Only the chosen design was built. The others were rejected by reasoning, so they have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| Where versions stay | A later deadline in the garbage queue. That queue is keyed by time and holds only a hash of the key, so it cannot be listed. It has one cursor, so all buckets need one delay. | A table by key, and an index by bucket and retirement time. |
| What the index stores | A deadline. A change of the retention would rewrite every row, and extending it is the first thing that an operator does after a mistake. | The retirement time. |
| Which clock | The wall clock. One jump would delete everything that is retained. | Shard time. |
| Where the policy is read | Only from each entry, like the write-once flag. That flag never changes, but a leader with an old map would drop a version after `bucket update` had succeeded. | The shard stores the policy with the highest epoch, and `UpdateBucket` delivers it to every shard before it returns. |
| Order of a key's versions | By version ID: an undeleted older version would be current but not first. By native version: deleting the newest renumbers the next, which a paginated "list and delete" then skips. | A third number, the sequence. One extra row maps an ID to it where they differ, which also finds the null version. |
| Readers of a version that moves | Teaching `ExtendRead` to follow the version. A client of v0.2.0 sends only the native version, which changes. | Every version that leaves a row is queued as garbage, as before, and the content has a reference count. |
| Counters for `du` | A migration that scans old data. | None is needed: v0.1.0 already counted each bucket's objects and bytes. `TestReleasedFixturesOpen` compares the counters with a listing. |

An undelete at first moved the version to the head of its history. It now [adds a version](bugs/undelete-rewrites-version-history.md).

Repair, drains and audits needed no change, since they work on attempt rows, which last until the last reference is released.

## Safety

The fragments of a version are queued for deletion only by a garbage row that releases the last reference. `shareVersion` adds a reference in the
same entry that adds a second row. A row that is removed passes its reference to a garbage row, keyed by the native version that a lookup could
have returned from it. So each lookup is followed by a whole read lease, and `ExtendRead` finds the row by the number that the reader knows.
Two such rows can have the same key within one slot; the second then releases the reference of the first.

## Restoring a run

The newest version of each key is not always the run's: a file may have been overwritten, and the prefix may have held an earlier run.
So the manifest decides, by size and checksum. Its version numbers cannot, since a copied or restored file has others. The checksum of a
multipart object shows nothing, so [such a version is always read](bugs/undelete-restores-wrong-content.md).

## After a recovery

A recovered map may have lost a change of the policy that the shards have. At first the map's policy replaced theirs, so the loss of an extension
deleted retained versions at once. Keeping the shards' policy has the opposite fault, so each shard now keeps the longer one.

## Cost

All figures are short runs on a shared 32-core machine with a load average of 75 to 140, so only large differences mean anything.

`scripts/bench-local.sh /dev/shm --workload peak --duration 18s --warmup 5s` on 8 cores, with the builds alternating. The later build was slower in
five of six pairs, but by less than its own spread, so these runs show neither a cost nor its absence.

| Operations/s | 18 s, earlier build first, under rising load | 10 s, later build first |
|---|---|---|
| before the shard's change | 13,508; 12,251; 10,881 | 7,226; 9,457; 7,314 |
| after it, no retention | 12,904; 11,279; 10,850 | 2,885; 8,462; 9,078 |
| a retention of 1 s, in a build that also has the audit log | | 7,117; 7,476 |

`go test ./internal/metadata/shard -bench 'Commit$|Reclaim$' -benchtime 200000x -cpu 2`, for each overwrite:

| | Commit | Allocations | Reclamation | Allocations |
|---|---|---|---|---|
| before | 18 to 45 µs | 32 | 7 to 21 µs | 10 |
| no retention | 22 to 66 µs | 32 | 6 to 31 µs | 10 |
| retention | 41 to 51 µs | 49 | 47 to 62 µs | 31 |

To cancel the noise, both builds then ran 100,000 commits and their reclamation without a retention, at the same time on one core. In six
such pairs, the later build's user CPU time differed by −3.0% to +2.3%.

Reclamation with a retention first took 87 to 199 µs. The expiry cursor held only a time, so each tick stepped over the tombstones of all versions
that were retired in the same tick. It now holds the sequence too.

On a local cluster, a run of 100,000 files of 1 KB and one of 500 MiB took 9.6 s to publish and 7.6 to 14.4 s to remove (7.8 s without a retention).
Three cycles of `undelete --recursive` took 14.7, 17.3 and 29.3 s; each cycle leaves another delete marker on each key, and the command lists them twice.
Downloading the deleted run took 10.0 s, against 7.8 s for the current one. `du` took 62 ms for the bucket and 7.3 s for the prefix.

Later runs of `peak` on 32 cores, with and without a backup, showed [no difference beyond the noise](../docs/reference/performance.md#small-objects), which was about 20%.
