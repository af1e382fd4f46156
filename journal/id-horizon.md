# The ID horizon under wrong clocks

## Problem

Outcome and abort records are dropped below a horizon, and the horizon can never move back: an ID below it is refused
and its unreferenced fragments are dead. The first plan was "follow the leader's clock, at most twice as fast as shard
time". That leaves the first value undefined, and each obvious choice fails. These options were rejected by
reasoning; only the last was built.

| First value | Failure |
|---|---|
| 0, then the rate limit | 57 years behind, so no record is ever dropped |
| The first tick's clock | One leader with a clock ten years ahead refuses every write for ten years |
| The minimum of all ticks' clocks | One leader in 1970 stops expiry for good |
| Jump to the oldest recorded ID | A few IDs with ancient timestamps hold it back, one period each |

## Decision

Two values. A clock estimate can move back, so it may follow a leader at once; it only causes refusals that mean
"unknown". The horizon follows the estimate, but waits one retention period after the estimate was set or jumped, and
never passes the newest recorded ID. Nothing is due in that first period anyway, so the wait costs nothing.

Attempts are refused by the horizon only. `ATTEMPT_EXPIRED` tells a client that the commit can never land, which a
threshold that moves back cannot promise.

`TestShardRecoversFromWrongLeaderClock` covers ten years ahead, ten years behind and 1970, from the first tick and
later, for three retention periods each. It fails when the bound by the newest ID is removed.

## What remains

Leaders that are all ahead for a whole retention period, together with one recorded ID that is ahead, move the horizon
into the future. The shard cannot tell that from the passage of time.
