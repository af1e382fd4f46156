# A failed change of a bucket applied after a later one

Found by the tester of recorded histories, a model. In the test, DeleteBucket gets 503 on a slow link, CreateBucket succeeds elsewhere, and the bucket then disappears.

**Cause.** Bucket requests had no deadline. `known_epoch` stops a delayed request only if the later one changes the map, and it stops no deletion after an update.

**Fix.** Every creation, update and deletion has a [proposal deadline](slow-link-put-replaces-later-put.md), and a gateway sends no 5xx status before it.
A deletion continues after its request has failed. While one is in progress, an update waits, and CreateBucket gets 503.

**Safety.** That of proposal deadlines. A batch of map changes is proposed with the earliest deadline of its accepted requests.

**Limits.** DeleteBucket of an absent bucket is a read, and misses an uncommitted creation. [A later fix](failed-deletion-follows-creation.md) covers
cancelled calls and uncommitted deletions.

**Cost.** One more round trip per client, control leader and minute. A 5xx status can come up to 30 s later.

**Tests.** `TestFailedDeletionOnSlowLinkLeavesLaterCreation`, `TestBucketUpdateWaitsForDeletionInProgress`.
