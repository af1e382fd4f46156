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

## The decision of v0.1.0

Two values. A clock estimate can move back, so it may follow a leader at once; it only causes refusals that mean
"unknown". The horizon follows the estimate, but waits one retention period after the estimate was set or jumped, and
never passes the newest recorded ID. Nothing is due in that first period anyway, so the wait costs nothing.

Attempts are refused by the horizon only. `ATTEMPT_EXPIRED` tells a client that the commit can never land, which a
threshold that moves back cannot promise.

`TestShardRecoversFromWrongLeaderClock` covers ten years ahead, ten years behind and 1970, from the first tick and
later, for three retention periods each. It fails when the bound by the newest ID is removed.

## Why that was wrong

We assumed that a horizon in the future needs two wrong clocks, a leader's and a client's. But the leader issues
repair attempts, so it supplies the second one itself, and a leader stays for days. Three simulations, each with
one wrong metadata clock, failed:

| Clock | Result |
|---|---|
| 61 min behind | The estimate followed it back, and valid IDs were refused as too far ahead |
| A year ahead for 29 min, with a retention of 20 min and a drain | The shard stayed read-only after the correction |
| 19 min ahead | An idempotency key's outcome was gone after 150 s, and its retry committed again |

## Decision

| Option | Verdict |
|---|---|
| More rules in the shard | It sees one clock, and cannot tell a jump from an outage |
| The median of a shard's replicas, in Raft messages | No help with one replica, nor for a gateway, which checks signatures and issues IDs |
| A skewed server gives up leadership | Needs the same comparison, and turns a wrong clock into lost capacity |
| The median of all machines, in heartbeats | Built. No new request, and every role is covered |

Reading the corrected clock takes about 130 ns on a loaded machine (`BenchmarkClockReadTime`).

Exactly-once must not rest on that vote. A UUIDv8 outcome is therefore keyed by the shard's own estimate, and the horizon
is derived from the lowest offset between the estimate and shard time during the last retention period. Two running
minima give that in constant space. Storing shard time in each row and requeueing early expiries was rejected: shard time
runs slightly slow, so nearly every row would be read and written once more. The minima replace the rate limit and the
jump rule.

## Repairing a horizon in the future

Leaving it keeps a shard read-only for as long as the clock was wrong by. We first lowered it once, to an hour ahead, and
refused attempts for an hour. But an ID from the wrong clock becomes valid again when true time nears it, and its outcome is
gone: `TestHorizonInTheFutureRevivesNoID` committed one write twice. The shard cannot tell such an ID from a new one, so no
delay makes lowering safe, and it was removed.

Repair issues its attempts at the horizon. Once the estimate could fall below the horizon, those were refused as too far
ahead, so such a shard would have lost data in time. The limit now counts from the horizon too.

## Fewer than three machines

The lower median of two clocks let a storage machine that was behind refuse every put. Two machines now set the cluster's
time only if they agree within a minute; otherwise each process carries its last sample forward. With one machine, a jump
ahead is confirmed at once, and expired every valid write ID. That threshold now uses the running minima too.

## The first seconds

The median arrives about 4 s after an election, and shards accept writes sooner. The fault harness found two effects. A leader that
was days behind made writes wait in a new cluster. After a total power loss, a gateway that was 9.5 min behind issued IDs that a
retention of 6 min had already expired.

| Option | Verdict |
|---|---|
| Excuse retryable refusals in a run's first 20 s | Built and removed: it hid the fault |
| Accept any future ID while the leader's clock is unconfirmed | A client's wrong clock would leave records that never expire |
| Date a gateway's IDs by the signature | Trusts a client's clock instead, and a presigned URL has no present date |
| Poll other machines until two agree | Built. It needs no leader, and one wrong clock cannot supply the time |

That time first counted as unconfirmed, since two of 240 machines are no majority. But a new shard then had no estimate for about
4 s and expired no write ID, however old. It now confirms for 10 s, like a heartbeat: far too briefly to move a horizon.

## What remains

Most machines ahead by more than the retention, for longer than that, move the horizon into the future. The cluster
cannot tell that from the passage of time.
