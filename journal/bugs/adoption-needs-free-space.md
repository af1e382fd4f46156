# A recovery waited for work that it had suspended

Found by a tester (a model), in four forms. In the first three, intact objects stayed unreadable, and the only exit, `confirm-recovery --force`, destroyed them.

| It showed as | The recovery waited for | Which waited for |
|---|---|---|
| A restore from before a re-coding filled every disk, if they were over half full | a copy of each found stripe | reclamation, and so the confirmation |
| Files of rewritten packs stayed unreadable after `drain node` of a destroyed server | that server to become lost | nothing: a draining disk never does |
| Re-coded objects stayed unreadable during an unrelated repair | a rewrite slot | the end of all repairs on that metadata server |
| `status --wait` never passed while a stripe was concentrated in a zone | spreading | the confirmation |

**Cause.** Each activity tested for an unconfirmed recovery by itself, and the checks before the confirmation knew of one exception, drains.

## Fix

1. `clustermap.Activity` lists the suspended activities. The code that does the work and `findSuspendedWork` both read it.
2. `AdoptStripe` (revision 5) references found fragments in place: a rewritten stripe with its moved fragments, or all moved fragments of a stripe at once, also on draining disks.
   A fragment that is not found gets a placeholder disk, and its checksum from the server that checks the stripe. A repair rebuilds it.
3. A recovered shard's ID horizon stays until the confirmation. Otherwise the found attempts die after `write_id_retention`, and need the copy again.
4. Adoptions have their own slots.
5. A draining disk that does not answer is given up, like a lost one. That [can be undone](adoption-drops-file-of-stopped-servers.md).
6. While a disk is full, the checks wait for no put, drain or repair. The exception for repairs needs every stripe readable, the search ended, and no active disk silent.
7. A retired stripe that is unreadable no longer counts, so the confirmation need not wait for a read lease.

## Safety argument

- **Dead is final.** The entry accepts only pending attempts, so this generation has queued no delete and given no `dead` verdict for them, and after the entry it gives none.
  A race with the confirmation is decided in the log: the collector must abort a pending attempt before it deletes it.
- **A lost abort.** The lost history may have made the attempt dead. Storage servers refuse its deletes once they know of the recovery, and the leader has read each fragment since.
  The adoption of moved fragments has always relied on that. A refusal changes nothing, so it does not kill the last copy.
- **The bytes.** A server decodes the payload, compares it with the header's SHA-256, encodes it again, and requires the checksum of each found fragment. Each disk verifies its fragment.
  That is the check of a rewrite. A stripe that fails it is only the source of a copy.
- **A fragment that keeps its ID** changes its disk without a retired copy. The leader proposes that only if the present disk has answered that it lacks the fragment.
- **Drains.** The entry passes the fence of a draining disk. A count that overlaps a search therefore reports no disk as drained, and none before the search did, since a stripe was degraded.
- **Codings.** The stripe has at least the parity of the one that it replaces, or the cluster's, so no census overstates the parity. The confirmation repeats the census for the other bounds.
- **Confirming with degraded stripes** deletes only fragments that the complete search has not matched, or whose stripe is readable and whose copy has failed. Lost and draining disks were not searched,
  so a moved fragment on one is rebuilt instead.
- **The horizon** may always lag; only its advance needs a rule.

The Promela model still copies in each adoption, and does not cover this entry.

## Cost

Outside a recovery, one flag in each tick and none for clients. An adoption is one entry and two reads of the stripe, instead of four reads and a write.
Each metadata server runs as many at once as rebuilds, beside those. Until the confirmation a shard keeps the outcome of each write, as it keeps its deletes.
The confirmation costs one scan of each shard's stripes.

## Limits

[Six cases](../../docs/internals/recovery.md#adoption) still need a copy, and so free space.

## Tests

`TestRandomRecoveryFinishesWithoutForce` draws zones, re-coding, deletes, drains, full disks, a destroyed server and late ones. Also `TestHealthCheckBeforeTheConfirmationAwaitsNoSpreading`,
`TestAdoptionRunsWhileRepairsAndRewritesHoldEverySlot`, and those of `shard/adopt_test.go`.

The first version counted a pack that needed no change as adopted. While one disk did not answer, count and search then followed each other without a pause.

**Review.** A model that had not written the change checked the argument against the code, and found no loss. It restored backups of v0.5.0 on real processes beside
that release's nodes, without a divergence, and simulated 80 recoveries with crashes and repeated restores. It found two more cases that need a copy: a partly adopted attempt, and storage servers of v0.5.0.
The [known issue](../../docs/known-issues.md#a-recovery-on-full-disks) has no test of the latter, or of a changed placement rule.
The random test had been limited to one removed server in each zone, after 6 of 300 seeds left stripes unspread. That hid no bug: their zones had too few servers for 6+3. The test now draws them again, and computes that.

The script `drained_dead_server_blocks_adoption` no longer reaches its trigger: object layout 3 puts its numbered files in one large pack, and it needs packs with a k of 1.
A copy that only adds `object_layout = 2` passes. Without the rule that gives up a draining disk, that copy leaves 15 files unreadable.
