# Replaced disks and corrected labels

## A missing mount looks like a new disk

Another store at a disk's path drained the disk, which is irreversible because the shards fence it. After the remount both stores
were draining, and with three such servers of eight no stripe could be placed.

| Option | Fails because |
|---|---|
| Refuse an empty directory until an operator confirms | A node must start by itself after its directory was emptied. |
| Drain after `repair_delay` | Three servers that stay unmounted for longer end as before, and their stripes cannot be rebuilt. |
| Never drain | Every shard would scan for the disk for ever, and keep its delete queue. |
| **Mark it lost at once; drain after `repair_delay` if no stripe is degraded** | A disk that returns after its removal leaves the server with none. |

The last one is built, and its gap is closed: such a store registers under a new disk ID. No shard names that ID, so the collector
deletes its old fragments. `TestWritesResumeAfterDataDirectoriesAreMountedAgain` remounts in each of the states.

That test failed intermittently. Repair and rebalancing filled the three empty directories, sometimes with three fragments of one stripe, which the
remount then hid. They now put at most m fragments of a stripe on disks whose predecessor is still in the map. For repair this is only a preference:
a hard limit would stop a small cluster in which three disks really were replaced in turn. Puts have no such limit.

## Refusing a missing mount

Puts could still place three fragments of a stripe below three missing mounts, and the remount hid acknowledged objects. Metadata servers that
were rebooted in turn without their mounts rejoined empty and passed each check; the remount then left only superseded stores.
The options were reasoned, not measured.

| Option | Verdict |
|---|---|
| Limit puts as repair is limited | The limit ends when the predecessor leaves the map, and v0.1.0 clients ignore it. |
| The node records its mounts | Its `data_directory` may be on the missing mount. |
| Record the device number or the file system's UUID | The first changes at a reboot, and the second with every replaced disk. |
| The node reads the map before it formats | Its start would wait for the control group, and a store that an earlier mistake left below the mount point would pass. |
| **The map records the mount point, and the control leader refuses a store on an ancestor of it** | An emptied or replaced disk keeps its mount point. The node leaves an empty, unregistered store below the mount point. |

Device numbers alone miss a bind mount within one file system. `STATX_ATTR_MOUNT_ROOT` alone counts a directory that is bound onto itself, so a node
would be refused outside its systemd sandbox. The mount table distinguishes the two.

Not detected: a mount that is already missing at the first start of this release, and another empty file system at the same mount point.

## A disk that returns after the cluster has healed

The limit of m fragments on successors ends when their predecessors leave the map, and six servers cannot obey it at all. A remount then hid
the successors, while the collector deleted the returned disks' fragments as dead. They were the only reachable copies.

| Servers swapped, then remounted together | Unreadable before | Now |
|---|---|---|
| 3 of 8 | 2 of 20 in one run | 0 |
| 3 of 6, 6 of 6, and 4 of 6 whose originals were still in the map | 20 of 20 each | 0 |
| 4 of 6 with two disks each, without restarts | 40 of 40 | 0 |

The options were reasoned; only the last was built.

| Option | Verdict |
|---|---|
| Refuse the older store while its successor holds data | The mount hides the successor all the same. Objects stay unreadable until an operator acts, and a ten-second mistake needs one too. |
| Keep the limit of m for as long as a predecessor could return | In time every disk is a successor, and no stripe could be placed. |
| Reference the old fragments again, in place | They are dead, and their deletes may be queued or in transit. |
| **Hold reclamation on a returned disk, and copy its fragments into unreadable stripes** | It reuses the search by checksum of a metadata recovery. Objects that were written to the successors alone still need them. |

A hold until no stripe is degraded would deadlock where the repair needs the returned disk's space, and a large cluster often has some degraded
stripe. No hold for degraded stripes would lose the first disk's copies when servers are remounted seconds apart. So degraded stripes extend it for
`repair_delay` only. Puts are limited to m fragments on held disks: otherwise neither set of mounts would make every object readable.

The first version recognized a return only at the successor's path. Changing `disks` to another directory on 3 of 6 servers, and
back after the repair, still made 20 of 20 objects unreadable. A lost disk that returns now replaces the disks whose paths its node
no longer lists. Holding every lost disk that returns was rejected: the limit on puts would then follow each long outage of a rack.

## Labels

A label could not change once a node held data, so a mistyped rack was permanent. Accepting the change is not enough, since stripes
placed under the old label still have too many fragments in the real rack. The node now stays marked until every shard has reported a
scan without such a stripe. A put that was placed under the old labels is fenced and staged again.

The first fence was an empty entry before the scan. A commit that stalled after its check passed it, and so did any repair in flight, which nothing checked
again. A late commit onto a replaced disk also stayed degraded under a healthy status until the next count. A lock around the check and the proposal would not
cover a new leader with an older map. So each such command carries the epoch of its check, and the fence sets a minimum in the shard. Drains were already fenced in the log.

Confusable spellings are refused only when they are new to the map. Refusing existing ones would stop nodes in an upgrade, and would
prevent correcting the first of two nodes with the same mistake.
