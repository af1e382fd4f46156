# Mirroring to a second site

## Problem

One fire loses a site's data. With `rclone sync`, a run's manifest arrived before its files in 3 of 3 tries. A mirror must keep runs whole, never move a key back,
and never destroy content silently, while its processes crash, pause and overlap. [The manual](../docs/guide/mirror.md) describes the result.

## Options

These were compared on paper, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where it runs | A client program | Log shipping between servers needs a new protocol, ties the two clusters' shards together, and cannot serve an S3 store. |
| What orders two writers | A conditional write at the target | A lease depends on clocks, and does not stop a paused holder. |
| How a copy is told from other content | A stamp in the object's own metadata, which commits with it | A record for each key doubles the objects and cannot commit with them. Tags are the user's, and their change has no condition. |
| Progress | None: a watch from now on, and then a comparison of all keys | A saved cursor makes a restart cheap, but hides a target that was emptied or recovered, and one large file in transit holds it back. |
| A run | Files as they commit, and then the manifest | `publish` from a remote source needs the whole manifest in memory, and starts only after the last file. |
| The delay of a delete | The time at which a sweep first found the copy obsolete, in a local file whose loss is safe | Delete markers exist only with a retention, and no watch reports a delete. |
| S3 client | The AWS SDK, without its configuration loader, so it reads no environment and no instance metadata | It adds 8.6 MB to a binary of 59 MB, and 0.4 ms to its start. |

The protocol has gained `LookupBatchRequest.includes_metadata` and [the removal mark](#absent-keys-in-a-cluster). The metadata comes from the same snapshot, and counts toward the reply's limit for content.
The client looks up singly each key whose metadata did not fit.

## Why it is safe

**No key goes back.** A write reads the target (T), then the source (S), and commits on the condition that the target still has T's state. If T is a copy, its writer read
the source before T was read, and so before S. The source is linearizable, so S is at least as new. A recovery breaks that, so the stamp's version is compared too.

**Runs.** At a cluster, the mirror is a committer and a deleter of [the run protocol](../docs/internals/formats/manifest.md#commit-and-removal): it opens the intent, finds a version with the content of each file, renews that,
and commits on that intent. It deletes through `runfence.Deleter`, and ignores a manifest only after it has removed that manifest's files from the set.
The manifest's bytes are kept, with the source's version numbers. A reader trusts those only for multipart objects, and the mirror writes none at a cluster.

**Deletes.** A sweep observes the target, then finds the key absent at the source, and then refreshes the source's map. So it sees each recovery that preceded its lookup,
and keeps each copy whose version precedes that recovery, and each manifest that lists one.

**Failback.** An object whose stamp names the target's bucket is a copy of one of the target's own versions. It replaces only a lower version, which a recovery has restored.
Without that rule, `--overwrite` would have replaced the writes that were not yet mirrored at the failure by their own predecessors.

### One guard

Four paths destroyed copies: an overwrite in a cluster, one in an S3 store, the replacement of a leftover, and the sweep. Each had its own subset of the checks, and testers found a loss in each gap.
Now `decideAction` only compares, and `checkReplaceable` precedes every write and delete.

**Invariant.** What only the target holds is destroyed only by a later version whose writer had that one before it, by the delay, or by `--overwrite`. No whole run becomes partial.

| The target has | The change needs |
|---|---|
| Nothing, and the source is a copy of the target's version | That version, or a file of that manifest, follows `Recovery.source_index`. Or `--overwrite`. |
| Equal content and attributes | Nothing |
| A copy of a later version than the source's | It is never made. |
| Other content in a write-once bucket, while the source has the key | It is never made. |
| Another writer's object, or a copy of a lost version | `--overwrite`, and other content must be mutable |
| An immutable copy | The delay, or a run that needs its key if it is no manifest. It must follow the source's latest recovery. |
| A manifest that differs only in its versions | The delay, `--overwrite`, or the atomic overwrite of an S3 store |
| Content that a manifest above it lists | That manifest's delete. If the manifest cannot be read, the change is refused. |

The guard's observations can become stale, so each has a counterpart in the write. The target's object is the condition. A delete repeats the last row after its fences, and so does an overwrite in an S3 store.
An overwrite in a cluster needs no fence: a commit makes each file immutable first, which fails the overwrite, and an earlier overwrite fails that renewal. A manifest that an S3 tool puts after the guard has read its key follows no protocol, and can find a file replaced.

A delete treats every version before the latest recovery as lost. An overwrite and a failback follow the [recorded recoveries](bugs/mirror-overwrites-lost-version.md).

**Cost.** A batch with an overwrite refreshes the source's map once, so overwrites wait for the control group, and reads each manifest key above its keys. Creations cost nothing more.
A sweep's lookup reads up to two rows and one history more for each candidate. None of that depends on the numbers of clients and servers.

**Test.** `TestCommandsAgreeWithModel` draws 120 steps: puts, tags, nested runs, removals and undeletes at both sites, a recovery, and commands in both directions, a fifth of which are stopped or refused midway.
Its model learns who wrote each version from the history, and reads no stamp. The earlier code failed 20 of 24 histories. `-property-seeds 150` runs 300.

**Review.** A model that had not written the change compared the table with the code, and found that each write and delete passes the guard. It found two faults in the guard's inputs, both fixed: [a stamp that another writer had kept](bugs/mirror-rewritten-copy-keeps-stamp.md),
and [a nested manifest without its file](bugs/mirror-nested-manifest-lacks-file.md). Tags have no version, so the guard cannot tell a copy's changed tags from those that it had from the source.

### Absent keys in a cluster

`if_absent` cannot tell "never written" from "deleted". So a paused process wrote version 1 after another had copied and deleted version 2.

| Option | Verdict |
|---|---|
| An intent for each key | A log entry more for each file. |
| A deadline for the commit | The replacement of a leftover has no delay that could exceed it. |
| One removal counter for each shard | Any expiry in any bucket would fail every long transfer. |
| **The removal rows** that read sessions already need | Chosen. A row gains its log index. |

The lookup of an absent key returns a mark from its own snapshot: the shard's latest removal index, and its period of 61 minutes. The commit passes if the shard has had no removal since.
Otherwise the rows from that period on must still exist, and the key's latest row must not be later than the mark. Every removal of a current version passes through `recordRemoval`, and a key that is absent twice with a version between has had one.
A mark from below revision 4 fails if the shard had any removal then. The check reads only replicated state, and is skipped below revision 4.

A mark expires, and a transfer can take hours. So after a minute the writer reads the target and then the source again, and takes the new mark only if the key is absent and its version is still current. That is the decision of a new write.
A run's manifest needs no mark: its writer confirms the source after it has opened the intent, which each later delete of that key aborts.

A recovery of the target loses removals, and its shard time can return to an earlier period, whose rows expire before the mark does. A simulation showed the first: a paused process wrote a deleted key again.
So the condition carries the epoch of the client's map from before the lookup, and the leader voids it after a later recovery of any shard, as for a fenced delete. That can only fail a commit, and the mirror then compares the key again.

It costs one row read for each shard of a lookup, about 8 bytes for each key, and one write of the shard's state for each entry that removes. None of that depends on the number of servers.

### Uploads as the intents of S3

After [two](bugs/mirror-rewrite-keeps-etag.md) [fixes](bugs/mirror-sweep-deletes-newer-copy.md), one rule has replaced the separate orderings. An upload is the only write of S3 that another process can revoke.
**A writer creates its upload, then confirms its decision, and then completes it. A process that replaces or deletes an object first aborts the uploads of that key and of each manifest above it.**

| Writer P | Confirms | Why a late completion is harmless |
|---|---|---|
| A replacement | The target's ETag and stamp, after its own aborts | Let another replacement Q commit after that. If Q's upload existed when P listed the uploads, P has aborted it. Otherwise Q listed them after P had created its own, and aborted that. |
| A creation | The source's version | A deleter that found this version gone looked at the source after P's confirmation, so its abort finds P's upload. |
| A manifest | Each file at the target, and the source's version | If an abort follows the upload's creation, P fails, or the deleter then reads the manifest and keeps the file. If it precedes it, the deleter had found the file obsolete at the source before P found the manifest current there. |

Three more aborts cover the writers that this rule missed:

| Who aborts | Which uploads | Why that suffices |
|---|---|---|
| A creation with an upload, before its completion | The others of its key | A delayed replacement has created its upload before it confirmed the deleted object, and so before this creation found the key absent. |
| A sweep, after its delete | Those of the key | A replacement that can still complete has confirmed the object before the delete. This only narrows the interval, which MinIO opens by accepting `If-Match` on an absent key. |
| A manifest's writer, after creating its upload and looking up the target and then the source | Those of each file that has the listed content, but is no copy of the source's current version. It then looks those files up again. | Let a replacement P be in transit for a file whose copy was current. If P confirmed an earlier copy, the writer of the current one has aborted it. Otherwise P read the source after this lookup, and so aborts the manifest's upload or finds the manifest. For any other file, P is aborted, or has completed before the second lookup, or creates its upload later and so finds the manifest's. |

The stamp that a process remembers for its own creation can only have an earlier version than the stored one, which adds an abort. A refused abort is ignored in the first row: a create grant
cannot abort another key's upload, and starts no replacement. So that row assumes that the processes of a mirror have equal grants. In the last row, a refusal fails the manifest until that upload has ended.

They cost one more request for each creation with an upload and for each delete, and one batched lookup at the source for each 4,096 files of a run. None depends on the number of servers. Their effect on the rates below was not measured.

A leftover is overwritten instead of deleted, so only `--delete-after` makes a file's key absent. Without that flag, a small creation stays one request.

What remains has no fix within S3:

- **A delete cannot be revoked,** and its only condition is the ETag, which returns with its content and which MinIO ignores. So any check precedes it by an unbounded time. The sweep compares each deleted key again,
  which restores what the source has, but not another writer's object. A version ID would be exact, but exists only in versioned buckets, where such a delete is permanent and uncovers the previous version.
- **The first row of the table** does not cover a delete. An upload that is created between a sweep's first aborts and its delete survives until the second aborts. Meanwhile MinIO accepts its `If-Match` on the absent key,
  and any store does if another writer gives the key its earlier ETag.
- **The last row of the table** leaves a run that the source has restored, or that has lost that file there. A cluster renews each file, which fails the deletes in transit. S3 has no renewal.
- **A single put cannot be revoked either.** A process without `--delete-after` does not know that another has it. Uploads for all would triple the requests of every mirror; a marker in the bucket could appear after the put has left.
  A put whose lookups are over a minute old confirms its source first, so only a shorter pause or a delay after that check remains. A directory marker is always a single put, since MinIO refuses its upload.
- **MinIO lists no `a/b` beside `a`,** under any prefix, so no sweep can find it. A lookup checks the parents of its keys, and trusts no absence from a listing if one exists.

## Review

A model that had not written them read these commits.

| Commit | Verdict |
|---|---|
| 06103fdf, metadata in batched lookups | Safe. Each result comes from one snapshot, and an omitted key is visited once, by a later linearizable lookup. |
| ab6e3f41, listings instead of `HeadObject` | Safe, since each write keeps its condition, but wrong for MinIO: 16 or more hidden keys counted as absent on every try, and stayed failures. Fixed. |
| 98e889db, renewal without a second lookup | Safe: a renewal names the version whose content was checked. A repeated commit began with the versions that its earlier try had left, which could only fail it. Fixed. |
| 76a9aef6, three races | Each fix holds. A replacement looked for a manifest that lists its key before its transfer, and so missed one that was committed during it. The rule above has replaced that. |
| 28fcbbb2, a run that is published again | Safe. But its manifest [kept an earlier delay](bugs/mirror-deletes-before-delay.md), and [no delete in transit failed](bugs/mirror-late-delete-of-republished-run.md). |

Another model read `Condition.if_not_removed_since` (e5dcd566), and found it safe within one generation of a shard. `replaceVersion` is the only place that deletes a current version, and records each removal in the same transaction.
The mark and the absence come from one snapshot, a stale period in the mark only makes it expire sooner, and members of packs pass the same check. The Bloom filter has no false negatives, so replicas agree.
A recovery is a boundary: a removal in the lost entries is forgotten, and a backup's earlier shard time can make a mark outlive the rows that it needs. A recovery now voids the mark. The model ran nothing, and did not check the S3 fences.

A third model read the S3 fences, the mirror's use of the mark, and the read-ahead (4af4d32c, 96ef8563, d160ca1a, 69c7b3b7). With delayed requests to MinIO, it showed the gap in the table's first row
and [a broken run](bugs/mirror-late-overwrite-breaks-run.md); nobody else has read its fix of that. Three followers under kills and pauses had no violation in 50 s with MinIO and 40 s with the gateway.
Each copy of an audited bucket left a `read` record for each of its 44 objects, and the target cluster's bucket was audited too.
It did not check a cloud service, TLS, virtual hosts, an abort that overlaps its upload's completion within the store, a cluster target under faults, or speed.

A fourth model checked the reasons for the open [known issues](../docs/known-issues.md):

| Known issue | Verdict |
|---|---|
| A delayed delete, and an upload that survives a paused sweep | No fix within S3. |
| A delayed single put | Uploads for all writes would fix it, except for a directory marker. That was rejected for its cost, and not tried. |
| A key that MinIO hides | No listing finds it. A record of the mirror's own keys could, and was not tried. |
| An expired record of a removal | No fix without a permanent record, since the source has the same state as without the return. |
| A run that is published three times | A fix must not restart the delay for a run that changes daily. None was tried. |
| A changed copy of v0.5.0, and changed metadata | Reading each such copy, and comparing the metadata, would find them. Neither was tried. |
| A version that the store has restored | It has the stamp and the content of a copy that was never replaced. Only the store's version history differs, which the mirror does not read. |
| An unreadable copy | Only a read of each copy finds it, which is the work of `fsck`. |

## Cost at 1,000 servers

A follower is one watcher. Every 10 s it lists one key, fetches the end of each log and renews its positions, which is three requests to each metadata server, and it fetches a target cluster's map. A comparison lists the prefix, and looks each key up in batches at both sites.
A server that is down costs what it costs any client. While a shard of either site has no leader, each batch with one of its keys waits, so the mirror stops and its lag grows.

## Speed

The kernel had no netem, and a proxy that ends each TCP connection would hide the congestion windows. So `tools/wanlink` delays the packets of a TUN device. Its link has 125 MB/s
and a round trip of 50 ms. One TCP connection reaches 54 MB/s there, bound by its send buffer, so the baseline is eight. The figures of this table are single runs on a busy machine, with about 1 GB,
unless they are marked. Samples of the link's rate, twice a second, showed each cause.

| Change | Before | After, MB/s | Cause |
|---|---|---|---|
| Read 128 MiB ahead instead of 32 | 65 to 74 | 80 to 83 | One large file: a loss on one connection stalls the whole window. |
| List the source by shard | 68 | 60 | A merged page has 1,000 keys, which is about 100 MB/s of 8 KiB files. The link then was full, but all batches ended together, and it idled while they were written. |
| Read three batches at a time (removed by the next commit) | 60 | 64 | Each batch waited for its slowest read, and the link was a quarter idle. |
| Start the reads batch by batch, within 48 MiB | 64 | 73 | The link stays full. The rest is the start and the commit. |
| Keep a manifest of 128 MiB; renew without a second lookup (2 GB) | 85 | 91 | The manifest had crossed the link three times. |
| Renew during the copy (2 GB) | 91 | 89 | The idle 2 s at the end vanished, but that run had 14% more bytes on the link, probably hedges. |
| The last two together, idle machine, three alternating runs | 87 (85–87) | 102 (101–102) | |
| S3: listings instead of two of the three requests of a small file | 10 | 17 | |
| S3: small puts without the SDK (100,000 files, 8 busy cores) | 14 | 29 to 35 | The SDK builds its middleware and resolves the endpoint for each request. The mirror's CPU time fell from 54 to 23 s. |
| S3: send the manifest first, and list 1,000 keys per range | 35 | 36 to 43 | The link idled for 2 s or more after the last file, and now for under 1 s. The machine's load also fell. |
| Start the read-ahead at 16 MiB (2 GB, five and seven runs) | 96 (95–97) | 98 (93–104) | The link fills about 0.5 s earlier, which is within the noise. An idle machine had reached 92 (83–95) before. |
| Read 256 MiB ahead (2 GB; not kept) | 98 to 100 | 101 and 105 | Two runs, both near the range of 128 MiB, for 120 MB more memory. An idle machine must decide. |

What remains:

- **A cluster as the target, from the source's site,** cannot exceed 67% at 4+2, and reaches 64%. Coding at the target is what its gateway does, or a mirror that runs there.
- **Small files to an S3 store** need 11,500 puts a second for the target. The target cluster spends 0.8 to 1.1 ms of CPU time on each and the mirror 0.2 ms, so that rate needs 12 to 15 cores, and the measurement had 8 for everything.
  The earlier code had reached 48 MB/s on 12 idle cores; this one was not measured there. The link also carries 118% of the content in its two directions. Archives of small files would be no run at the target.
  With `--delete-after`, 20,000 files reached 8 MB/s.
- **One large file** still loses about 1.5 s to its start, and dips after losses.

## Partitions

Two followers, to a cluster and to MinIO, copied a run of 490 files while a firewall dropped their packets for 45 s: to the source, to the targets, and to both, once each.
The cluster had no manifest at the end of any partition. Each run was whole at both targets 6 to 18 s later.

## Wrong guesses

- `--adopt` skipped an object whose stamp named the target, as all others do, so a key that was written during a failover stayed a conflict for good. The test of the manual's procedure found that.
- `cpstore-mirror` was taken to mean "the mirror wrote this version", but `undelete` restores metadata.
- A batch held the locks of all its keys until its last large object was copied, which delayed unrelated runs.
