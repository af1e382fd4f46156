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

## Labels

A label could not change once a node held data, so a mistyped rack was permanent. Accepting the change is not enough, since stripes
placed under the old label still have too many fragments in the real rack. The node now stays marked until every shard has reported a
scan without such a stripe. A put that was placed under the old labels is fenced and staged again.

Confusable spellings are refused only when they are new to the map. Refusing existing ones would stop nodes in an upgrade, and would
prevent correcting the first of two nodes with the same mistake.
