# An adoption dropped a live file whose servers were only stopped

Found by a tester (a model). During a second restore, the servers of a pack's latest stripe were down. The search adopted a stripe that an earlier recovery had omitted,
and that lacked the file. The file stayed unreadable after those servers had started.

**Cause.** The adoption was final: the pack was readable, so no search looked at it again. It also chose one stripe, by an [order that rested on clocks](adoption-prefers-omitted-history.md).

**Fix.** Nothing is dropped for good before the confirmation, which refuses while a pack lacks a live span.

- Each search also covers the packs that lack a live span.
- It adds the spans of every found stripe. If neither that nor the present stripe has all of them, a rewrite reads both. The order is gone.
- The first stripe of a pack has no header, and the listings begin at the copy's horizon. So the entry that drops spans records the stripe that it displaces, and the search checks that one too.

**Safety argument.** Offsets are permanent, so a range has the same bytes in every stripe of a pack, in every history. Each source is verified, by its header's SHA-256 or by the checksums
that the shard recorded. While the present stripe is readable, its successor holds all its live spans, so the readable spans only grow. The displaced stripe is dead,
and only read: its deletes are held until the confirmation.

**Rejected.** Dropping no span while any disk is unsearched. With 240 servers, one that is down would keep every neighbour of a deleted file unreadable, and a lost disk may return too.

**Cost.** One descriptor in the row of each such pack, and a check of its fragments in each search. A merge needs free space.

**Tests.** `TestAdoptionMergesStripeOfServersThatStartLater`, `TestDroppedFilesReturnWithDrainingServers`.

**Review.** A model that had not written the change checked the argument against the code, and found no defect. Before revision 5 no displaced stripe is recorded, so there a drop from a first stripe stays final.
