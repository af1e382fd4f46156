# Numbered siblings share a shard

**In a bucket of object layout 3, the [key hash](../docs/internals/formats/shard.md#key-hash) ignores the last two digits of a numbered file.** A run of 300 files takes 44 log entries instead of 215,
and 1.40 times its size instead of 2.32. The rule has no state, so no entry, row or recovery rule is new.

## Problem

A pack and a batch hold the keys of one shard. With a hash of the whole key, 300 files reach about 180 of 256 shards. Most packs then have one or two files, whose stripe has a k of 1 or 2 and three parity fragments.
With 640 publishers on 240 storage servers, the commits, fragments and packets of those packs were the main cost of a run.

## Options

| Option | Verdict |
|---|---|
| [Prefix delegation](run-commit.md) | Rejected again. It logs `Delegate` in every shard, so a publish takes as many entries as before. Its removal is the cheapest. |
| A hash of the run's prefix | Only an upper bound: a key does not show where its run begins. |
| A hash of the directory | Best on real layouts, but unbounded. One directory of a billion keys would fill one shard, and a shard cannot split. |
| Sibling groups | **Chosen.** A group has at most 110 keys, whatever the names. |

## Numbers

One machine with a load average of 80 to 140 on 32 cores, so wall time is omitted. 3 metadata servers, 14 storage servers, 256 shards, 8+3, TLS and tmpfs; 32 commands at a time.
The builds are `3e630ba1` with only the hash replaced. Figures are for one run. Entries include ticks, which add more to a slower burst, and fragments include hedges.

The `small` run of `tools/mainjob`, with 301 files and 10 MB: 64 runs in a burst, and the median (worst) of three alternating bursts.

| Hash | Entries: publish | with a create grant | `rm` | Fragments | Stored ÷ size | CPU ms of publish: client | metadata | storage |
|---|---|---|---|---|---|---|---|---|
| Whole key | 215 (217) | 555 (589) | 181 (203) | 765 | 2.32 | 174 (176) | 84 (90) | 105 (106) |
| Sibling groups | 44 (57) | 67 (83) | 36 (48) | 153 | 1.40 | 115 (148) | 45 (63) | 66 (84) |
| Directory | 45 (51) | 66 (72) | 32 (40) | 134 | 1.40 | 129 (140) | 51 (55) | 79 (79) |
| Whole run | 17 (21) | 25 (30) | 8 (9) | 37 | 1.40 | 111 (120) | 37 (42) | 67 (72) |

The CPU time of a download was the same with each hash, within the noise.

Other layouts, in one burst each. The last four have the names of real instruments, or random ones, with small generated files. A cell has the shards, the fragments, and stored ÷ size.

| Run | Files | Whole key | Sibling groups | Directory |
|---|---|---|---|---|
| `medium` | 2,001 | 256; 2,023; 1.56 | 56; 638; 1.43 | 43; 528; 1.38 |
| `tiles` | 20,001 | 256; 2,456 | 130; 1,540 | 138; 1,664 |
| MiSeq: `s_1_1101.bcl`, `.stats`, `s_1_1101_a.jpg` | 2,356 | 256; 1,322; 2.51 | 95; 775; 1.54 | 21; 261; 1.40 |
| NovaSeq: `L001_1.cbcl`, `s_1_1101.filter`, `InterOp/C1.1/*.bin` | 924 | 248; 1,322; 2.16 | 150; 1,036; 1.72 | 75; 671; 1.67 |
| Nanopore: `…_17.pod5`, `…_17.fastq.gz` | 480 | 206; 1,100; 2.70 | 8; 144; 1.46 | 8; 138; 1.45 |
| Random names | 300 | 188; 821; 3.30 | 179; 811; 3.26 | 9; 122; 1.37 |

**The rule gains little where the number is in a directory's name, as on a NovaSeq, and nothing for random names.**

Delegation (`16b84fb0`) against its parent, on `medium`, in two bursts of 16. It delegates no run below 1,024 files.

| | Entries: publish | `rm` | Fragments | CPU ms of publish, all roles |
|---|---|---|---|---|
| Parent | 401, 444 | 345, 354 | 2,058, 2,102 | 1,502, 1,672 |
| Delegation | 371, 373 | 12, 19 | 170, 171 | 1,247, 1,115 |

On 96 machines with 3,008 watchers, one run each, with prototypes on `a48e7175`. Seconds until the last machine has finished 640 runs:

| Hash | publish | download | mixed | remove |
|---|---|---|---|---|
| Whole key | 22.9 | 12.0 | 71 | 6.6 |
| Sibling groups | 14.3 | 10.1 | 46 | 4.1 |
| Whole run | 10.9 | 9.2 | | |

## The rule's details

| Choice | Reason |
|---|---|
| Two digits | Three would allow 1,110 keys in a group, and a sequential writer would stay on one shard ten times as long. |
| Adjacent digits, and their position in the hash | Removing any two digits would join `1a1` with `a11`, and the bound would grow with the name's length. |
| The rest of the name is hashed | Without the extension, `x.aaa` to `x.zzz` would be one group. |
| No digits of a directory | The manifests of 100 consecutive runs would share a shard, with their intents and fences. |
| Two or more slashes | Flat key spaces keep their spread. That includes each workload of `cpstore bench`, whose keys have one. |
| The flag is in the bucket's ID | The hash stays a function of the ID and the key, also in a shard's validation, which has no map. |
| The seed omits the flag | A key outside a group then hashes alike in both layouts. With the flag, three tests failed that depend on the shard of one key. |

## Costs

- A hash takes 43 ns instead of 9 for a key of 77 bytes, without an allocation.
- A writer of sequential names below two slashes uses one shard for each 100 requests in flight. With 256 concurrent puts on this machine, it reached 8,900 to 23,300 a second, against 4,000 to 16,300
  with flat names, in three noisy runs. On a fleet, one server's capacity would bound it. That is not measured.
- Hot siblings share a leader. Lookups of a hot shard are forwarded, but its commits are not.
- A shard's share of the keys varies as if the bucket had up to 110 times fewer: by 16% for a million keys in full groups on 256 shards, and by 1.6% for 100 million.
- One unavailable shard blocks fewer runs, and more files of each.
- A name that is created again keeps its old layout, since its versions must keep growing in the same shards.

## Why it is safe

**Each key still has one shard for good.** The shard is a function of the bucket's ID, the key and `shard_count`, none of which changes. A backup and a recovery keep the IDs, and so the layout,
even that of a bucket whose record is lost. No protocol assumes that two keys are in different shards, and `shard_count = 1` has always been valid. There is no new request for any number of clients or shards.

**IDs do not repeat.** Both layouts count one sequence, and a recovery skips lost sequences whichever layout the lost map had. So the highest sequence, not the last record, is exempt from pruning.

**Only programs that know the rule use it.** Layout 3 needs revision 5 and v0.6.0 on every node, and refuses older nodes from then on. A client declares the rule in its handshake. Without that, the transport
refuses each request that names such a bucket, before any handler runs. The binary of v0.5.0 failed with that error for every object and run command, a watch with and without a cursor, a mount,
and a mirror in either direction. Its gateway cannot register. Its `du`, `status` and `fsck` still work, since they compute no key's shard.

**Siblings share the key hash of their attempt IDs.** Three mechanisms use it.

| Use | With siblings |
|---|---|
| A storage server finds the attempt's shard | It is the shard of every sibling. |
| A shard refuses an attempt of another key | It no longer tells siblings apart. An accepted attempt still cannot be used again, or deleted by a refused commit. Only its writer and the nodes know a pending one's ID, which has 80 random bits. The 32 bits never resisted a chosen key. |
| A recovery searches for moved and rewritten fragments | The hash only selects candidates. A match needs the 64-bit checksum and the index, or a header with the pack's ID. The search may read the headers of a group's unreferenced fragments, instead of one key's. |

**The models still apply.** `rewrite.pml` has one pack in one shard, and `old_disk.pml` and `witness_change.pml` have no keys. None depends on which shard a key has.

A reviewer (a model) has read this argument and found no error, also in an upgrade from v0.5.0 with restores of backups from before and after the change of the layout.

## Tests

`TestKeyHashIsUnchanged` pins the format, and `TestNumberedSiblingsShareALogEntry` counts the gain. `TestRollingUpgrade` runs v0.5.0 against both kinds of bucket.
The fault harness uses layout 3 for about half of its seeds. Tests that need their files in several shards now have the number in an extension.
