# A failed change of a bucket applied after a later one

Found by the tester of recorded histories, a model. In the test, DeleteBucket gets 503 on a slow link, CreateBucket succeeds elsewhere, and the bucket then disappears.

**Cause.** Bucket requests had no deadline. `known_epoch` stops a delayed request only if the later one changes the map, and it stops no deletion after an update.

**Fix.** Every creation, update and deletion has a [proposal deadline](bug-slow-link-put-replaces-later-put.md), and a gateway sends no 5xx status before it.
A deletion continues after its request has failed. While one is in progress, an update waits, and CreateBucket gets 503.

**Safety.** That of proposal deadlines. A batch of map changes is proposed with the earliest deadline of its accepted requests.

**Limits.** A native caller that cancels can be followed by its change until the call's deadline. CreateBucket of an existing bucket, and DeleteBucket
of an absent one, are reads. They do not see a change that is in the leader's log but uncommitted, or one that only the unreachable control group knows.

**Cost.** One more round trip per client, control leader and minute. A 5xx status can come up to 30 s later.

**Tests.** `TestFailedDeletionOnSlowLinkLeavesLaterCreation`, `TestBucketUpdateWaitsForDeletionInProgress`.

## The limits, reproduced (open)

In both tests `DeleteBucket` returns `ErrOutcomeUnknown`, an S3 CreateBucket then succeeds, and the empty bucket disappears.

| Test | Option | Why it was rejected |
|---|---|---|
| `TestKnownIssueCancelledDeletionFollowsLaterCreation` | Return only at the proposal deadline | A cancelled call would block until its deadline |
| `TestKnownIssueCreationMissesUncommittedDeletion` | Order each CreateBucket in the control group's log | rclone creates the bucket before each upload, and puts must continue while that group is down |
