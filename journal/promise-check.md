# An independent check of the promises for v0.5.0

The fault harness shares its authors' assumptions. So a model that wrote none of the product's code listed the promises of the brief and the manual,
and wrote a load, a fault injector and a checker from those texts. They use only the CLI, the Go package, S3 and the mount, and are not in this repository.

## Method

One cluster has 5 metadata servers, 12 storage servers and 2 gateways in three zones; a second is the target of its mirrors. All are unchanged processes on one machine,
on tmpfs and without TLS, with `read_lease` 5 s, `stage_timeout` 10 s and `repair_delay` 6 s.

A round takes about 90 s. It kills a zone, servers, a metadata majority and each whole cluster; pauses, restarts and partitions servers; drops replies; corrupts fragments; and empties
two storage servers and one metadata server. Meanwhile the cluster changes from 4+2 to 6+3 and five replicas, and back. Commands, mirrors and triggers are killed at random.
At the end, every key and remaining run is read, and everything is deleted.

Each request and reply is recorded. Every write is retried or resolved until its outcome is known, so versions order a key's writes, and linearizability is decided exactly.
Each of the 38 checks must also report a doctored record; all 55 alterations were detected.

## Results

Seven histories, of commits from `1f27a1dd` to `3e00efe9`, had 133 faults and 80,974 write IDs. A case is one assertion on a reply or an object.

| Promises | Cases | Violations |
|---|---|---|
| Durability, integrity, readability with m fragments lost, readers of replaced versions | 140,179 | 0 |
| Linearizability, conditions, listings, write-once keys | 166,462 | 0 |
| Write IDs, refusals, late commits | 123,950 | 0 |
| Retained versions, undelete of keys and runs | 5,097 | 0 |
| Runs: publish, `--until`, `--in-place`, packs, removal, expiry, resuming | 16,127 | 0 |
| Mount | 13,363 | 0 |
| S3 reads | 25,019 | 0 |
| Watches and triggers | 47,535 | 0 |
| Mirror | 21,650 | 0 |
| The loss of a zone, online settings, re-coding | 965 | 0 |
| Derived keys, quotas | 22,635 | 0 |
| Reclamation, `fsck`, no exit of a server | 28 | 0 |
| Audit records of changes | 22,510 | 3 |
| Audit records of reads | 6,293 | see below |

- **A replaced replica logged changes that never committed.** Its fence applies its whole log, and each applied entry got an audit record. So the log showed a delete that `resolve`
  reported as aborted, and two different records could share an `id`. Objects were not affected. It appeared in two histories, and in three of three directed tries; without a replacement, in none of three.
  It is [fixed](bugs/fence-logs-uncommitted-changes.md): such records now wait until a recovery continues from that replica.
- 11 reads had no record, all at most 2.1 s before the kill of a metadata server, where the check allows 1 s. The audit logs were then on a busy disk, and the manual allows for the duration
  of two syncs, which was not measured. In the two later histories, with those logs on tmpfs, none was missing.
- Within 16 s of the start of the last deletes, no fragment remained.

The check was repeated after the last fixes, at `b424550a`. That history had 15 faults, 19,754 write IDs and 164,619 cases, and no violation.

## Not covered

Power loss, old or full disks, wrong clocks, backup and `recover`, drains, upgrades, TLS, tags, nested runs, `verify`, S3 multipart uploads and copies, the range guard,
mirrors to S3 stores, the default timers, objects above 17 MiB, and scale. Those rest on the [fault harness](../docs/internals/fault-harness.md) and the other tests.

## The check of v0.6.0

A tester (a model) that had written none of the code recorded the calls of real processes: 3 metadata servers, 8 storage servers and 2 gateways. Its first runs found [diverging replicas](bugs/commit-record-count-not-saved.md).
These eight followed that fix, 187ef1f3, which is the last change to the programs. **They had no violation.**

| Faults and load | Faults | Records |
|---|---|---|
| Power loss, with single keys, S3, publishers, removals, watchers, triggers and mounts | 72 | 92,889 |
| Power loss, failed links and crash loops | 58 | 91,742 |
| The rolling upgrade from v0.5.0, with new clients | 38 | 83,351 |
| Two racks, in two runs | 47 | 100,176 |
| `recover` from a current survivor | 15 | 53,816 |
| Publishers that are interrupted in their commits | 28 | 1,333 |
| Nine killed writers with the default timers; their space had returned after 473 s | 36 | |

The checkers cover P1 to P7, write-once buckets, watches, triggers, mounts and the audit log. They detected 29 of 29 falsified histories and 269 of 269 falsified commits.
Two rules were corrected to the manual's: a removal may exit with 4 beside the cluster's commit, and `recover` discards commit records.

**Not checked:** wrong clocks, damaged or old disks, backups, mirrors, `replica_count = 1`, forbidden requests, the order of a watch across `recover`, and scale.
