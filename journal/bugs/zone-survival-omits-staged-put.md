# A late commit ended the survival of a zone that `status` had promised

Found by a tester (a model). A put staged its stripe while one zone was down, and a partition delayed its commit. The zone returned, `status` said "yes", another zone failed,
and the put was then acknowledged with three of its six fragments in that zone.

**Cause.** The leader accepted every concentrated stripe on the client's evidence, of any age, and only marked it.

**Fix.** The leader decides on its own evidence, which it gets after the staging:

1. If its shard has no marks, it has the excess fragments copied to other zones, and commits the spread stripe.
2. If a target is silent or the copy fails, it commits the stripe with a mark, as before. So does a shard that has marks, since `status` already says "no".
3. In each case it probes one server of each zone with excess fragments. If that is silent and fewer than k of the stripe's servers answer, it aborts the attempt.

**Safety.** A copy is durable before the command is proposed, and is verified against the stripe's checksums. It has the ID of its original, like a client's hedge,
so the attempt's one verdict covers it: the log accepts the attempt with one list of disks, and each disk deletes a copy that this list does not name. No disk deletes one earlier.
A retry carries the client's list again. If the attempt is accepted by then, the command returns its recorded outcome, and new copies are collected. The abort of step 3 is an entry before
the command, so it refuses no write that has committed. The storage rules and the proposal deadline are checked after the copy. No entry has a new field, and clients of v0.5.0 are covered.

**Rejected.**

| Option | Why not |
|---|---|
| Refuse a concentrated stripe while the map has every zone up | Clients leave a silent zone 4 s before the map does, and a client may be the only one that cannot reach it. Their puts would fail. |
| Refuse only one whose attempt is old | That compares two machines' clocks, and fails every such put on a slow link. |
| Spread after the commit, and delay the reply | The commit has already replaced the previous version. |

**Cost.** Nothing for a stripe that is not concentrated. Otherwise one or two probes without I/O, and their round trip. When a zone falls silent, the puts of each shard wait 0.5 s more until its first mark.
If only a client cannot reach a zone, each of its puts waits for the copy, within `repair_rate` and for at most 5 s. The spreader would have made the same copies.

**Limit.** A stripe is still committed as concentrated if the leader cannot spread it at that moment, and `status` shows that one heartbeat later.

**Tests.** `TestLateCommitKeepsZoneSurvival`, `TestLateCommitIntoALostZoneIsRefused`. Four tests of the client's placement read the committed disks; they now subtract the leader's copies.

**Review.** A model that had not written the change checked the argument against the code, and found no flaw. In the simulator, the loss of a zone delayed three of 14 puts by 0.5 to 1 s, and failed none.
