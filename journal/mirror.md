# Mirroring to a second site

## Problem

One fire loses a site's data. With `rclone sync`, a run's manifest arrived before its files in 3 of 3 tries. A mirror must keep runs whole, never move a key back,
and never destroy content silently, while its processes crash, pause and overlap. [The manual](../docs/mirror.md) describes the result.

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

The only change of the protocol is `LookupBatchRequest.includes_metadata`. It reads the same snapshot, and counts toward the reply's limit for content.
The client looks up singly each key whose metadata did not fit.

## Why it is safe

**No key goes back.** A write reads the target (T), then the source (S), and commits on the condition that the target still has T's state. If T is a copy, its writer read
the source before T was read, and so before S. The source is linearizable, so S is at least as new. A recovery breaks that, so the stamp's version is compared too.

**S3 has only ETags,** which return with their content. After A, B, A at the target, a paused writer of B would pass `If-Match`. So each replacement is a multipart upload:
its writer P creates it, aborts the key's other uploads, confirms the stamp, and completes it. Suppose that another replacement Q commits between P's confirmation and P's commit.
If Q's upload existed when P listed the uploads, P has aborted it. Otherwise Q listed them after P had created its own, and aborted that. So one of the two fails.
[Confirming before the abort is not enough.](bugs/mirror-rewrite-keeps-etag.md) A delete cannot be fenced like this, so a sweep [compares each deleted key again](bugs/mirror-sweep-deletes-newer-copy.md).

**An absent key has no version,** so `if_absent` cannot tell "never written" from "deleted". Only the delay of the deletes bounds that race. The manual states this boundary.

**Runs.** At a cluster, the mirror is a committer and a deleter of [the run protocol](../docs/formats/manifest.md#commit-and-removal): it opens the intent, finds a version with the content of each file, renews that,
and commits on that intent. It deletes through `runfence.Deleter`, and ignores a manifest only after it has removed that manifest's files from the set.
The manifest's bytes are kept, with the source's version numbers. A reader trusts those only for multipart objects, and the mirror writes none at a cluster.

**Deletes.** A sweep observes the target, then finds the key absent at the source, and then refreshes the source's map. So it sees each recovery that preceded its lookup,
and keeps each copy whose version precedes that recovery.

**Failback.** An object whose stamp names the target's bucket is a copy of one of the target's own versions. It replaces only a lower version, which a recovery has restored.
Without that rule, `--overwrite` would have replaced the writes that were not yet mirrored at the failure by their own predecessors.

## Cost at 1,000 servers

A follower is one watcher, and lists one key every 10 s, which is one request to each metadata server. A comparison lists the prefix, and looks each key up in batches at both sites.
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

What remains:

- **A cluster as the target, from the source's site,** cannot exceed 67% at 4+2, and reaches 64%. Coding at the target is what its gateway does, or a mirror that runs there.
- **Small files to an S3 store** need 11,500 puts a second for the target, and reach 5,800. The mirror spends 0.5 ms of CPU time on each, and shared 12 cores with both clusters.
  Whether those cores or the gateway's commits bound it was not separated. Archives of small files would be no run at the target.
- **One large file** still loses about 2 s to slow start, and dips after losses.

## Wrong guesses

- `--adopt` skipped an object whose stamp named the target, as all others do, so a key that was written during a failover stayed a conflict for good. The test of the manual's procedure found that.
- A batch held the locks of all its keys until its last large object was copied, which delayed unrelated runs.
