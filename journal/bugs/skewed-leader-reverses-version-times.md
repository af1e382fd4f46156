# Clock skew reversed the times of a key's versions

Found by the tester of S3 versioning, a model. After a leader whose clock was 1 s ahead, a put was dated before the marker below it, and `rclone --s3-version-at` omitted the key.

**Cause.** Each entry took its leader's clock.

**Fix.** From revision 3, in a bucket that retains versions, an entry whose predecessor is ahead of the clock is dated 1 ms after it. The time derives
from the log and the rows alone, so replicas agree. A predecessor that is more than 60 s ahead is ignored: one far wrong clock would otherwise date
all later versions, and keep them from expiring.

**Cost.** One more seek for a write to an absent key of such a bucket. A time may be up to 60 s ahead.

**Test.** `TestHistoryTimesAscendAfterLeaderWithFastClock`.
