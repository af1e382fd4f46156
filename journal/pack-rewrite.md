# The life of a pack: deaths, rewrites and adoption

Many small files share one stripe, a [pack](object-format.md). A fragment never changes, and parity covers the same offset of k fragments, so a deleted
file's bytes can be freed only by copying its neighbours. That copy, the **rewrite**, is also how an object gets another coding. It is the only mechanism that deletes
the fragments of a live object. This entry replaces the sections "Rewrite" and "Backup, recovery and adoption" of the design where they differ.

## State

A pack has two sets of offsets. The **stored** ones are in its present stripe. The **live** ones belong to spans that have not died.

| Row | Holds | Exists |
|---|---|---|
| `a` | each stripe: the present one, and the retired ones that readers may still use | until its fragments are queued for deletion |
| `P` | the present attempt ID and the stored offsets | after the first rewrite |
| `D` | the live offsets, and the times of the deaths | while the two sets differ |

A lookup reads `P` and never `D`, so deletes neither enlarge nor invalidate what it caches. A pack that is put and deleted whole writes neither row.

## Why it is safe

1. **A span dies only without readers.** A visible span dies when the garbage row with its last reference is collected, which follows every retention and read lease.
   No command adds a reference to a span that has none. A span that was never visible dies at once.
2. **A pack is deleted when its set of live offsets is empty.** A death subtracts a range, so a repeated one changes nothing, and neither does one outside the stored offsets.
3. **The shard, not the plan, decides what may be dropped.** `ReplaceStripe` must hold every offset that is live and stored when the entry is applied. Live offsets only shrink,
   so a stale plan merely keeps dead bytes. Offsets are permanent, so a range means the same bytes in every stripe of the pack.
4. **The new stripe is fenced like a put.** It is durable on k+m machines before the entry, and its attempt must be pending, newer than any recovery, and on no draining disk.
5. **Two machines must agree on its bytes.** The checker hashes the source ranges, and the stager reads them again and stages them. The checker then reads the new payload, compares
   that SHA-256, encodes it, and requires the descriptor with all its checksums. Last, each disk reads its fragment back and verifies it against those checksums.
6. **The old stripe stays for a read lease,** and is repaired meanwhile. No lookup returns it after the entry, and no version row embeds it: the entry removes the current
   version's copy, `refreshStripe` that of any version which returns, and `stale_garbage_ms` that of the garbage rows. A following backup delays its deletion like any garbage.

A recovery from an older copy can name a stripe that a lost rewrite has deleted, although the file never changed. So:

7. **Each rewritten fragment begins with a header** that describes its stripe. The search reads it from the unreferenced fragments that have the key hash of an unreadable pack.
   A stripe is deleted only after its successor is committed, and nothing is deleted from a recovery until its confirmation. So some stripe holds each span that no history has deleted.
8. **Adoption [accepts the found stripe in place](bugs/adoption-needs-free-space.md),** and [merges](bugs/adoption-drops-file-of-stopped-servers.md) the stripes of two histories by another rewrite.
   Its whole payload must match the header's SHA-256, because it may have failed step 5.
9. **An adoption drops live offsets only if the pack's own stripe is lost:** more than m of its fragments are confirmed missing, or on lost or draining disks that do not answer. Such offsets are
   those of files whose deletes the recovery has lost. They stay live and unreadable until a search finds them, or they are deleted again. While active disks are only silent, the search stays unfinished.
10. **No client can store a header.** A storage server refuses a fragment that begins with one, unless it is a node's background write. A repair refuses to decode one from a stripe without a header.

### Limits

- After a confirmation, a copy of the history that this recovery omitted may name a stripe that was deleted as an orphan, while the pack is in its first stripe, which has no header.
  Restoring that copy leaves the pack unreadable. The same holds for fragments that the omitted history had moved. So `recover` [refuses that copy](bugs/recovery-hides-its-predecessor.md).
- A v0.4.0 storage server accepts a forged header. It would have to stay stored until a recovery that loses both its own commit and a rewrite of the victim's pack. An encrypted span would still fail its tags.
- Both machines of step 5 run the same code, so only tests find a mistake in it.

## The model

[`rewrite.pml`](../test/model/rewrite.pml) has one pack of two spans, concurrent and repeated rewrites, a stager that corrupts bytes, plans that omit garbage, a reader, and two recoveries.

| Stripes | Copies | States | Violations |
|---|---|---|---|
| 3 | 1 | 415,703 | none; this one runs in CI |
| 3 | 2 | 10,199,343 | none |
| 4 | 1 | 11,543,965 | none |

Twelve variants each remove one rule and fail. Eleven are rules above, and `ABANDONED_COPY` shows the first limit. A further one shows that the model reaches an adoption after the second recovery.
A variant without `expected_attempt_id` gave no counterexample before its search ran out of memory, at 19 million states. Rule 3 seems to cover that check, and it stays.

## Measured

One run of `cpstore dev` with 10 storage servers and a read lease of 5 s, on a loaded machine. The run has 2,000 files of 90 KB, or 172 MiB. The space is `du` of the storage servers, sampled every 8 s.

| Step | MiB | Reached within |
|---|---|---|
| Idle | 6 | |
| Published as 4+2 | 265 | |
| Every tenth file deleted | 240, after a peak of 492 | 33 s |
| Re-coded as 8+2 | 201, after a peak of 372 | 16 s |
| All but four files deleted | 8 | 25 s |

The peaks are the old stripes' leases, since all packs were due together.

The fault harness finds a pack that dies with its first span, a rewrite from wrong offsets, and a missing search, each with its first simulated seed. Five runs of real processes, of 40 s each, missed the last one.

## What changed from the design

| Design | Built | Why |
|---|---|---|
| A row in `D` for each dead span, and a count of dead bytes | One row with the set of live offsets | A count needed special cases for duplicates and adoptions, and `COUNTS_DEATHS` loses a neighbour without them. The row has at most 4 KB, and an entry writes it once |
| A found stripe is accepted in place, or copied if it is dead or misplaced | It is always copied | One path instead of two, and no exception to the fence. The adopted packs take their space twice until the confirmation, which [was a bug](bugs/adoption-needs-free-space.md) |
| An HMAC in the header, under a secret that is never rotated | Servers refuse headers from clients | There was no such secret, and the node secrets rotate. With an HMAC, a reader could also copy a valid header onto other bytes, and make the search try combinations |
| An adoption whenever the stripe is unreadable | Rule 9 | `DROPS_WHILE_SILENT`: it discards files that are readable again a moment later |
| A queue ordered by due time | A scan of `D` twice in each read lease | No second row to keep consistent, and the policy is not a replay rule. A row is scanned at most 576 times before its rewrite |
| A cursor for each bucket's re-coding | A scan of all stripes, idle for 1,000 times its read time | Failures, late commits, elections and changes of the policy then need no rule |
| The leader chooses the disks | The stager does, as a client would | It replaces slow and full disks by itself |
| A member that does not commit is dead like a deleted file | It makes its pack due at once | It is an aborted write, whose space must return within 15 minutes and not in a day |
| The mean size of the spans selects the disk class | The new stripe keeps the class of the old one | Re-coding would have moved every old small object back to flash |
| A nearly full disk makes every rewrite due | Not built | A rewrite first takes more space, for a read lease |

Considered and rejected: a header only at the start of the payload. Readers would then not know about headers. But the search would have to guess k and the members of a stripe whose first fragment is lost.

## At 1,000 servers, with one down

Calculated for 4.5 billion stripes, 256 shards, 32 metadata servers and the default `repair_rate`.

| Mechanism | Cost | With one server down |
|---|---|---|
| A death | One row for each pack and entry | None |
| A rewrite | Three reads of the live bytes, one write and one read of the new stripe, k+m+3 requests of the leader, and one entry. At most 2,000 are in flight | 1% of the sources are decoded. One that has picked the server fails, and the next pass repeats it |
| Compaction | At most one copy of a pack a day, besides the copies that free as many bytes as they write | A metadata server starts no rewrite while it has a repair to do |
| A pass of re-coding | 17 million rows for each shard, and 0.1% of a core | The same |
| The search | One block of each unreferenced fragment with the key hash of an unreadable pack, and a rewrite for each adopted pack | The stripe is decoded from k found fragments |

## Review

A model that wrote none of this code read the shard, the repair service and the storage steps against rules 1 to 10. It found no way to lose a span without a recovery, and two defects after one:
[the choice among stripes of two histories](bugs/adoption-prefers-omitted-history.md), and [the counts of lost spans](bugs/lost-spans-count-as-healthy.md). Nobody has reviewed its fixes.

It added `TestEachLocationSelectsTheBytesOfItsObject`, since the shard's model has neither offsets nor staged members. That test keeps the bytes of each stripe, under packs, run uploads, rewrites,
repairs, undeletes, leases and duplicates. It passed 1,000 runs of about 70 steps, and fails if a location ignores the rewrite, or if a member is released twice or never.
