# A sweep deleted a current copy in MinIO

Reported by a tester, a model. A key was written again while a sweep of the same follower ran. Its new copy disappeared, and nothing would have reported that before the next comparison of all keys.

**Cause.** MinIO 2025-01-20 ignores `If-Match` on a delete, and in any store equal content keeps its ETag. Between its lookup and its deletes, a sweep reads each mutable copy of the batch, which can take hours.

**Fix.** Each delete in an S3 store directly follows a confirmation of the ETag and the stamp. The sweep then compares the keys again, which repairs a delete that was late nevertheless.
Another writer's object can still be lost between those two requests, as the manual says.

**Cost.** Up to two `HeadObject` requests and one lookup at the source for each delete.

**Test.** Each case of `TestLateDeleteLeavesNewerCopy` fails without its part of the fix.
