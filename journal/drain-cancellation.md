# Refusing and cancelling drains

Two of eight servers were drained in a cluster that was 80% full. The other six filled up, every put failed, and nothing could undo it.
The options below were reasoned, not measured.

## Whether a drain fits

| Check | Verdict |
|---|---|
| Total free space against the drained bytes | Accepts one large empty machine, which can take only one fragment of each stripe. |
| Ask each shard to plan its moves | Exact, but it scans every affected stripe before the command answers. |
| **All stored bytes against the remaining disks, with a machine capped at 1/(k+m) of them and a rack at its limit times that** | Needs only the heartbeats, and covers drains that are in progress. It is too strict for narrow stripes on very unequal machines, hence `--force`. |

The same sum with a cap of one counts failure domains, for drains and for `maintenance start`. The map's sizes lag by up to 10 s, so the check reads heartbeats.

## Lifting a fence

A disk is removed once every shard has fenced it and then counted no reference. A cancellation adds three races with a second drain.

| Race | Prevented by |
|---|---|
| A report from the first drain removes the disk, which has received fragments since | A report carries the epoch of its count, which must reach the disk's `drain_epoch`. |
| A leader whose map predates the second drain lifts its fence after a clean count | That count's fence raised the shard's minimum epoch to `drain_epoch`, and an older entry lifts nothing. |
| The second drain's count still sees the first fence, whose lifting is in the log but not applied | Every count fences every draining disk. The first version skipped those that looked fenced, and the shard then accepted commits on a disk that it reported drained. |

Giving the store a new disk ID instead would need no change in the shards, but every remaining fragment would have to be copied.
A late fence from the first drain only costs restaged puts: each count lists the cancelled disks again.
