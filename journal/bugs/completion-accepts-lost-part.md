# A multipart upload completed with a part that had been lost

Found by a reviewer (a model). Three disks of a 4+2 cluster were replaced between the upload of the parts and the completion. The completion succeeded, and the object was unreadable.

**Cause.** The disks of a stripe were checked only when it was attached, which can be days before the commit.

**Fix.** The leader checks the stripes of the named parts against its map, with the check of [run uploads](until-commits-lost-members.md). It covers every client, and large puts too.

| A stripe has fewer than k fragments outside | Result |
|---|---|
| replaced and removed disks, and for a put also lost ones | The entry discards that part, and fails with `INVALID_PART`. The other parts stay. A put stages its source again. |
| those and the disks that are down | `UNAVAILABLE`, without an entry. The client retries, and no part is discarded. Before revision 5 the first case ends so too. |

**Safety.** The check only adds refusals. It follows a confirmed read, so it sees every part that the client has finished. The verdict is in the entry, so applying stays deterministic.
A recorded outcome precedes it, and a closed upload has no parts to check, so the retry of a committed write keeps its result. The entry closes the part IDs that it refuses, so no delayed try can commit
after `INVALID_PART`. `UNAVAILABLE` after an unanswered try is an unknown outcome, as always.

**Rejected.** Reading the stripes while applying would stall a shard for an upload with 100,000 stripes. An abort of the upload needs no new field, but destroys the intact parts.

**Cost.** One pass over the map's disks for each commit of an upload. While a disk is unreadable or removed, also one confirmed read and two rows for each stripe, outside the apply goroutine.
Small puts and packs pay nothing, whatever the number of clients and shards.

**Limit.** A loss that the map does not show yet, or at all, equals one just after the commit.

**Tests.** `TestCompletionDiscardsLostPartsAndAcceptsTheirReplacements`, `TestCompletionKeepsPartsDuringAnOutage`, `TestRepeatedCompletionKeepsItsOutcomeAfterALoss`.

**Review.** A model that had not written the change saw the first two tests fail without it, and found the bug below. It measured the completion of 10,000 parts of one stripe each through the Go client,
on six shared cores, six times each:

| Storage servers | Before | After |
|---|---|---|
| All 8 up | 108–146 ms | 101–327 ms |
| One down | 58–185 ms | 386–480 ms |

## The completion discarded parts whose servers were only down

On real processes, three of twelve storage servers were stopped for longer than `repair_delay`. A completion then discarded acknowledged parts, and still failed with `InvalidPart` after the servers had returned. No release has it.

**Cause.** The state "lost" counted as final, but it only means silent for `repair_delay`.

**Fix.** A multipart upload's parts wait for lost disks, with `UNAVAILABLE`. If those never return, the client uploads the parts again or aborts. A put still discards them: it has acknowledged nothing,
and each repetition would resume the same upload. The fix only shortens the list that the leader proposes.

**Tests.** `TestCompletionKeepsPartsOnLostServers`, which fails without the fix, and `TestCommitOfAPutDiscardsPartsOnLostServers`.

**Review.** Another model has read this second fix, and found no defect. It has also read the later change to the setup of these tests, which keeps their assertions.
