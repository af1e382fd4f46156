# Losing a metadata majority

## A cluster that forms twice deleted data

If every initial metadata server starts empty, they form a new cluster with the old cluster ID and secrets. The storage
servers then asked it for verdicts, were told "pending", had the attempts aborted after `stage_timeout`, and deleted
committed fragments. `TestClusterThatFormedAgainReclaimsNothing` loses objects within 8 simulated minutes when the check
below is removed. The usual cause would be harmless: three volumes that were not mounted after a power cut.

| Option (reasoned, not measured) | Verdict |
|---|---|
| The coordinator asks the storage servers before it forms | It must either wait for all of them at every first start, or miss those that are down. |
| A genesis ID on every disk | Sound, but changes the disk format. |
| **Verdict requests name the disk's store ID; a disk with fragments that the map lacks cannot register** | Sound with one new field: only a registered disk ever receives a fragment. |

Refusing the registration alone is not enough: a running server asks for verdicts with its cached map.

A second hazard was found by reading. Once the new cluster's epoch passed the old one, a storage server would merge its deltas into
the cached map, and could hand the mixture to a restored metadata server, which removes the replicas that a map does not assign to it.
Maps therefore carry a genesis ID, and a foreign one is ignored.

## Rebuilding groups from survivors

This section and the last two describe the offline command of v0.2.0, which [online recovery](online-recovery.md) replaced.

| Option | Verdict |
|---|---|
| Force a one-voter configuration on each survivor, in place | With five replicas two survivors must agree on which one continues. The old replicas keep valid IDs. A crash leaves a half-changed store. |
| Collect reports, plan, apply on each survivor | No single machine must hold everything, but it is three commands and a plan format. |
| **Copy the newest replica of each shard into one new store** | One command, no agreement, and the sources stay intact. Rejoining is the tested path of an emptied server. One machine must hold all metadata for a while. |

| Hazard | Measure | The test fails without it |
|---|---|---|
| Versions are log indexes, and would repeat | The index jumps. | yes |
| The lost majority returns and resumes | The new map voids its stores, and storage servers now return map changes with their witness answers. | yes |
| Cached maps are newer than the survivor's, and hold records that it lacks | The epoch jumps, and a delta across the jump is a complete map. | yes |
| A bucket ID is reused over objects that survived | Such IDs get a bucket `recovered-ID`. | unit test only |
| The survivor holds an acknowledged entry as uncommitted | Its whole log is applied. | not checked |
| Fragments were reclaimed after the survivor's last entry | Nothing can be done; reads fail and `fsck` names the object. | |

The first version of the test passed without the index jump, because ticks had already carried the index past the lost
version. It now loses 1,000 writes.

## Moved fragments

The first version assumed that a copy only lacks puts and deletes. It also lacks every repair, drain and rebalance. The moved
fragments were unknown to it, so their objects were unreadable, and the collector then deleted them. The options were reasoned, not
measured.

| To find them | Verdict |
|---|---|
| Write the original fragment ID beside each moved fragment | Changes the disk format, and misses what v0.1.0 moved. |
| Hold the unknown fragments in memory and scan the stripes | Includes every put since the copy: 150 million fragments per shard and day at the fleet's peak. |
| **Hold the checksums of the unavailable fragments, 2^20 at a time, and stream each disk's index** | A rebuild preserves the checksum, which is seeded with the stripe and the index. It works after any number of moves, by any release. |

The listing starts at the copy's ID horizon, below which no later entry can have accepted an attempt, so it depends on no clock.

| To adopt them | Verdict |
|---|---|
| A new command that accepts any attempt | Revives dead attempts, whose deletes may be queued. |
| Always copy to a new attempt | Doubles the moved bytes until the confirmation; a cluster over half full may never finish. |
| **Propose the lost `ReplaceFragments` again, and copy only if the shard or the placement rule refuses** | The state machine is unchanged. The attempt is still pending because a `held` verdict leads to no abort. |

The delete queues are held too. A first design held only unknown fragments, but an upload that is open in the copy and was
committed later expires, and its stripes would be deleted as known garbage before the operator could try a newer copy.

The state is one `Recovery` record per group, and the search runs in the shard's leader while it serves. Restoring single shards
online therefore needs only a way to install a replica and set that record.

Three more faults were found on the way:

- The rollback check wanted a majority of the *copy's* nodes, so a cluster that had retired most of them never started.
  The first fix accepted a majority of the metadata servers and one storage server until the epoch changed. That was wrong: a disk snapshot
  taken just after `recover` equals a new store and is its groups' only voter, so it served old versions with two stale witnesses of
  eight. It also never started if every storage server was retired. Only the operator can tell retired from down, hence `--retired`.
- Fragments of lost puts had been confirmed, and would have waited a day for the next full pass. A recovery now restarts the pass.
- Terms restart at a recovery, so a copy from before one won against a survivor from after it.

## Two recoveries from one copy

Both runs have the same input, so fixed jumps gave the same epoch and the same versions. The storage servers knew a later epoch,
and the second store was quarantined.

| Option | Verdict |
|---|---|
| A random jump | Unique, but versions and epochs could decrease. |
| Ask the storage servers | `recover` would need the network, and the copy may list none that still exists. |
| The larger of the fixed jump and the clock | A copy from after a recovery repeats itself for 12 days, until the clock overtakes 2^40. |
| **The clock, with the fixed jump only if the clock is behind the copy** | A wrong clock leaves the quarantine as before: a refusal, not a repeated version. |

## What remains

- A lost majority that starts before the recovered server has reached the storage servers resumes the old history, until
  it sees the new map. The manual therefore has the operator fence it first.
- A client that outlives the recovery could commit an attempt whose abort was lost. The object would be unreadable. The
  manual stops all clients.
- A second recovery with a clock behind the first one's is refused only if a witness of the first one answers.
- If `--retired` names every other server of the copy, no witness can detect a rollback to before the recovered store's first start.
- The time of a recovery has been measured only on nearly empty shards.
