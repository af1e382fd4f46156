# The range guard forgot readers after a restart, and did not refuse

Found by the tester of S3 tools, a model. Two of three metadata servers were killed and returned. After an overwrite, pyarrow read 8 to 41
of 120 open files as two versions. Killing one server at a time showed it in 1 of 14 rounds.

**Cause.** A restarted server adopted the start of a peer's history from any message, with or without the sessions. Only a server that had
led a shard sent them. So a surviving follower kept them to itself, and a leader that was elected again after its crash stayed empty.
A restart also erased the times of evictions.

**Fix.** Each replica has its own history start: the time at which the process first saw it in the map. It fetches the shard's sessions from
every other replica, and only then lowers that time to the latest of their history starts and evictions. An answer to a query
carries the time, and the leader takes the maximum over its majority. The check for a lost session now also applies if the stored
session is merely below the current version, since a later one may have been lost.

**Safety.** Invariant: if a replica has acknowledged a session for a reply at time t, and reports a time of loss before t, it holds that
session or a later one.

- Without a restart, only an eviction drops it, and that raises the time.
- After a restart the time is above t until the fetches are complete. Another replica had stored the session before this one restarted: the leader
  stores it before it sends it, and if this one was the leader, its majority had answered. If that replica reported a time before t, the
  invariant put the session in its pages. It reads the time before the page, and evictions with it. Otherwise the maximum is not before t.
- A cursor names the table, so a source that restarts between two pages starts again.

A query's majority intersects that of the reply. So it finds the session, or a time of loss that makes
[the existing rule](range-guard-lost-pairs.md) refuse an overwritten key. A new replica fetches in the same way, and a source answers
only once its own map has that replica. So the new one has what majorities without it have acknowledged.

Not covered: a leader that counts a majority from an outdated map after the new replica has given up on it, because the map has dropped that leader.

**Cost.** A starting server fetches its shards' sessions from each peer, in pages of 4,096. The time was not measured. Unknown readers of keys that were
overwritten within the hour get 412 in more cases: while a restarted or new replica cannot reach every other one, and for an hour after two replicas
were without their sessions at once. One eviction at a source counts for the whole shard at the server that fetches. A key that was never overwritten is
never refused.

**Rejected.** Full copies from every replica. The receiver would need a proof that a copy began after its start, and a session that only
the two restarted servers held would still be missed.

**Tests.** `TestReadSessionSurvivesRestartOfMajority`, `TestReadSessionSurvivesCrashesInTurn`,
`TestRestartedReplicaReportsLossUntilItHasFetchedAllCopies`, `TestRangeIsRefusedIfSessionMayBeLost`.
