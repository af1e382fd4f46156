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

| Option | Verdict |
|---|---|
| Force a one-voter configuration on each survivor, in place | With five replicas two survivors must agree on which one continues. The old replicas keep valid IDs. A crash leaves a half-changed store. |
| Collect reports, plan, apply on each survivor | No single machine must hold everything, but it is three commands and a plan format. |
| **Copy the newest replica of each shard into one new store** | One command, no agreement, and the sources stay intact. Rejoining is the tested path of an emptied server. One machine must hold all metadata for a while. |

| Hazard | Measure | The test fails without it |
|---|---|---|
| Versions are log indexes, and would repeat | The index jumps by 2^40. | yes |
| The lost majority returns and resumes | The new map voids its stores, and storage servers now return map changes with their witness answers. | yes |
| Cached maps are newer than the survivor's, and hold records that it lacks | The epoch jumps, and a delta across the jump is a complete map. | yes |
| A bucket ID is reused over objects that survived | Such IDs get a bucket `recovered-ID`. | unit test only |
| The survivor holds an acknowledged entry as uncommitted | Its whole log is applied. | not checked |
| Fragments were reclaimed after the survivor's last entry | Nothing can be done; reads fail and `fsck` names the object. | |

The first version of the test passed without the index jump, because ticks had already carried the index past the lost
version. It now loses 1,000 writes.

## What remains

- A lost majority that starts before the recovered server has reached the storage servers resumes the old history, until
  it sees the new map. The manual therefore has the operator fence it first.
- A client that outlives the recovery could commit an attempt whose abort was lost. The object would be unreadable. The
  manual stops all clients.
- Two recoveries from the same copies, with service in between, repeat epochs and versions.
- The time of a recovery has been measured only on nearly empty shards.
