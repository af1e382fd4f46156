# A cancelled or uncommitted deletion removed a bucket after CreateBucket

Found by a model as the limits of [an earlier fix](failed-bucket-change-follows-later-one.md), and reproduced in simulation. `DeleteBucket` returned
`ErrOutcomeUnknown`, an S3 CreateBucket then succeeded, and the empty bucket disappeared.

| Cause | Fix | Test |
|---|---|---|
| A cancelled call returned before its proposal deadline, which was that of the whole call. | Each try of a bucket's change has its own deadline, of 1 s plus twice the duration of the slowest refused try. A failed call waits for the last one. | `TestCancelledDeletionLeavesLaterCreation` |
| CreateBucket of an existing bucket read only committed entries. | If the leader has proposed a change of a bucket for a later epoch than the map's, it first commits an entry without effect. | `TestCreationFollowsUncommittedDeletion` |
| Without the control group it asked a shard, which learns of a deletion later. | It then answers `409 BucketAlreadyOwnedByYou`, which states only that the bucket exists. | `TestCreationIsRefusedWhileDeletionStaysUncommitted` |

**Safety.** When a failed call returns, each of its tries is in a leader's log, or never will be. A later read is confirmed by a leader that has committed
in its own term, which decides the entries of earlier terms. That leader stores the epoch of its own proposal before the deadline is checked, so the read sees it,
and the extra entry follows the proposal in the log. A delta applies only at its base epoch, so one for an epoch that the map has reached is decided.

**Rejected.** An entry for every CreateBucket, or a 503 without the control group: rclone creates the bucket before each upload.

**Cost.** A cancelled change returns up to about 1 s later, or more on a slow link, where it also needs another try. CreateBucket takes one more round trip.
While the control group is down, it fails for a program that does not accept the 409. One that accepts it has no guarantee that an empty bucket stays.
