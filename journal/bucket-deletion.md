# Deleting a bucket and creating it again

## Problem

A bucket's ID selects each key's shard, and v0.1.0 gave a re-created name a new ID. In simulation, a committed write ID
committed again, a key's version decreased, and `Resolve` with an old map answered "aborted" for a committed write.

A deletion also sealed every reachable shard and waited for the rest. With one shard down, a bucket that was not even
empty refused writes elsewhere, and lost its uploads after `stage_timeout`.

## Keeping a name's history

Only the last option was built.

| Option | Verdict |
|---|---|
| Hash the name instead of the ID | Moves existing keys, and released clients hash the ID |
| A version floor in the new bucket | Does nothing for outcomes; refusing older write IDs would rest on clocks |
| Derive the ID from the name | 32 bits collide, and a pruned name cannot defend its ID |
| Keep every tombstone in the map | Every process holds the map; this is the limit that pruning removed |
| Reuse the ID, and move pruned tombstones to rows of the control group | Exact, for one row per name on each control replica |

A bucket is empty when it is deleted, so the reused ID could expose only its uploads and its superseded versions. Both are
numbered by log index, so one index per bucket hides them. Readers that were open must finish, so versions are hidden
only from access keys that are newer than the latest deletion.

After `recover`, a shard can be older than the map and still hold a deleted bucket's objects. Such an ID is reused
only if every shard holds the deletion's seal.

## Ending a seal

A round of unseals would make `CreateBucket` depend on every shard. Instead, each command and query carries the bucket's
generation from the leader's map, and a higher one voids the seal. The same stamp fences a leader whose map does not yet
show that the name became write-once. A bucket that nobody has tried to delete has no stamp, so its entries do not grow.

A probe round precedes the seals. So a deletion that is bound to fail seals nothing, and only an object or a failure that
arrives between the two rounds delays requests, for 10 s at most. If the control group fails at that moment, the bucket,
which was empty, waits for it: a two-phase commit cannot end without its coordinator.
