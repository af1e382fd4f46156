# Forming a cluster exactly once

## Problem

The same command starts a metadata server for the first time and after its directory was emptied. If an emptied
server created its first replicas again, it would vote under a Raft ID whose votes and log are gone. With one
lagging replica that is a majority without the acknowledged writes. `TestDamagedServerDoesNotVote` builds this
case; it fails when `findOwnNode` compares names instead of store IDs.

## Options

These were decided by looking for interleavings, not by measurement.

| Option | Counterexample |
|---|---|
| An operator flag or a marker file for the first start | The flag stays in the unit file, and the marker is lost with the disk. |
| Form when a majority reports no cluster | Two emptied servers form a second cluster beside the survivor. |
| Form when all report no cluster, in one poll | The answers are from different instants. B answers "none", then adopts the genesis from C; C is wiped and answers "none". |
| Two identical polls in a row | No store held a genesis at an instant between the polls, but one may be in transit from a server that has since been wiped. |
| **Two polls, and a store that answers "none" to the coordinator discards the replies that it is waiting for** | None found. |

The last rule needs no durable promise, because a restart drops pending replies anyway.

The genesis lists store IDs, and is saved before it is served or used. A store that it does not list registers like an
added server and gets new replica IDs.

## What remains

- If every initial server is emptied before any of them starts again, they form a new cluster. Nothing on them can
  tell this from a first start. The storage servers are kept out of it; see [majority-loss](majority-loss.md).
- If a majority is wiped while the cluster forms, it never gets a quorum. It held no data; empty them all.
- The random crash-and-wipe test does not find the counterexample to a single poll: with the second poll removed,
  all 60 seeds still pass. That rule rests on the argument above.

## Found while building it

- A first draft let a server become a joiner after one poll that said "a cluster exists" without a genesis. A poll
  can reach the coordinator just before it saves the genesis, and a peer just after that one has learned the map. A
  founder would then have skipped its first replicas. That conclusion now needs two identical polls too.
- A server whose address is missing from the initial list used to record at once that the cluster exists. One typo
  would then have blocked the formation even after it was corrected. It now waits for evidence.

## Measured

Three metadata and six storage processes with 256 shards were ready 0.49 s and 0.63 s after the first was started
(two runs of `test/metadataload`, 32 shared cores). All first replicas are created with one fsync.

An emptied server of a nearly empty cluster with 256 shards was a caught-up voter in all 257 groups between 4 and 6 s after
its start (one run, real processes).
