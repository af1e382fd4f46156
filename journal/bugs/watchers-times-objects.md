# Watchers cost watchers times objects

Found by a tester (a model), on 16 metadata servers and on one machine.

| It showed as | Cause |
|---|---|
| After a power loss of all servers, 3,008 caught-up watchers read 160 million rows in 170 s, and 720 of 768 downloads failed | The change log is in memory. An idle watcher's position is up to 10 s old and ticks advance the index, so it preceded the log, and the only other source was a scan of all keys |
| Scans repeated for as long as any bucket was written | The change log turned over while a request was queued, which started a scan for each of its shards, and those kept the queue long |
| 3,008 watchers reached a server's limit of 20,000 requests | A watcher replaces its request whenever a shard moves to that server, and the server held the old one until its wait ended |

## Fix

1. Each shard keeps a bounded [commit history](../../docs/internals/watch.md#catching-up) for each bucket, and a second one of its manifests. A position before the change log reads from there.
   If the history has nothing after the position, the request needs one point read and no queue.
2. A scan for `--runs` reads an index of the manifests. Ticks build it for existing data.
3. A cancelled request ends on its server.
4. A queued request waits while the queue reports progress. Before, the client repeated it after 15 s, at the end of the queue. A shard that moves no longer fails the page of the others.

No request, response or cursor has changed, so watchers and cursor files of v0.5.0 get 1, 2 and the second half of 4.

| Option | Verdict |
|---|---|
| Only the index of each bucket's last commit | It spares the watchers of an idle bucket. Under load, every watcher is some commits behind at a power loss. |
| All current objects by version | Any cursor would be cheap, but it doubles the keys for ever, each overwrite deletes a row, and the migration rewrites 10 billion rows. |
| Only the manifests by version | A new watch of one sequencer would read the manifests of all, and other watches would still scan after a restart. |
| A history by time, for all buckets | A busy bucket would cost the watchers of every other one, and a watcher that is stopped over a weekend would scan. |
| **A history by size for each bucket and class, and the manifests by key** | Chosen. Generations need no tick and no read: one range deletion for each MiB. |

## Safety argument

The invariant of a position is [unchanged](../../docs/internals/watch.md#why-it-is-safe). The history adds a way to advance from `p` to `e`, an index that the replica has applied.

- **Nothing is lost.** Let a version `v` in `[p, e)` stay current. `replaceVersion` is the only code that gives a key a new version, and from revision 5 it records the key in the same batch. So `v` has a row unless it precedes the upgrade or its generation is deleted.
  Both raise the history's first index in the same batch, and the reader requires `p` to be at least that, in the snapshot from which it reads the rows. The third deletion of rows needs a bucket without objects, so `v` would not have stayed current.
- **Nothing is repeated.** The reader reports `v` only for the row with the index `v`, reads a row whole, and returns the next unread index with the events. A position with a scan in progress uses no other source until the scan ends.
  A scan without a `scan_key` has reported nothing, and may be dropped.
- **Order.** Only a version that is current in the snapshot is reported. Every later source has only later versions of its key.
- **Restarts and snapshots.** The rows and their bounds are replicated state, written in the batch that records the applied index. A replay writes them again, and a snapshot or a backup copies them.
- **Recoveries.** `recover` invalidates every cursor. It removes objects through `replaceVersion`, which updates both tables. A copy from before revision 5 is upgraded like any shard.
- **The upgrade.** Below revision 5, no entry writes either table or a new field, so replicas of v0.5.0 agree, and no request reads them. The first entry of revision 5 sets `first_history_index`. A later entry from an old map keeps the shard's revision.
  A manifest that changes after that entry updates its own row, and one that does not is copied when the ticks reach its key. So the index is complete when they end, and only then is it read.
- **Clients of v0.5.0.** Their cursors hold the same indexes. The manifest index omits only keys that cannot match the suffix, so a stored `scan_key` means the same in it.

**Review.** A model that had not written the change checked this argument against the code, and found no gap. In two runs on real processes, with an upgrade from v0.5.0, 71 undeletes, 49 restarts of all metadata servers, 41 kills and 105 pauses, 12 watchers and triggers of both releases lost nothing, and no replica logged a divergence.
In each run, one trigger that it stopped with SIGTERM repeated one delivery, as v0.5.0 alone does. It tested a restore in simulated time, and listed two limits as [known issues](../../docs/known-issues.md).

## Cost

| For | Cost |
|---|---|
| A put, or a batch of up to 1,024 files | One more row on each replica: 21 bytes and the keys, without the prefixes that they share. No further read, entry or sync. An overwrite of the same size now also writes the bucket's row, which grows by about 20 bytes for each class |
| A manifest | Two more rows than that, and one deletion at its removal |
| Space | About 2 MiB for each class, bucket and shard at most, so 1 GiB for a bucket in 256 shards before replication, and one key for each manifest. It is freed when the bucket is emptied |
| The upgrade | Each replica reads each key once, 4,096 in a tick |
| 3,000 watchers after a restart, with 256 shards | 768,000 point reads, and the keys committed since each position |

The times of puts were not measured.

## Tests

`TestCatchingUpReadsTheSameRowsInABucketOfTenTimesTheSize` counts rows with 2 and with 20 runs of 100 files. A watcher's restart and a server's each read one row for the missed run. Before, they read every key.
`TestWatchersAgreeWithModelAcrossFaultsAndTheUpgrade` checks the reports against the results of the writes, across restarts, power losses, failovers and snapshots.
The others are in `watch_catch_up_test.go`, `watch_queue_test.go` and `commit_history_test.go`.

On real processes, 6,000 watchers of 400,000 objects read no row after a restart, and neither did 1,000 beside 153 publishes of 20,000 files to another bucket.
Watchers and cursor files of v0.5.0 reported each of 10 runs once, across a rolling upgrade and a restart of all servers. Each is one run.
