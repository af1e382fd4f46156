# The range guard forgot readers

Found by the tester of the S3 gateway, a model. After a pause or a graceful stop of a leader, a third of the ranges
continued in new content. A [crash](leader-crash-mixes-ranges.md) and an eviction had the same effect.

**Cause.** Sessions were copied after the reply, and those of listings and small objects not at all. A continuation
without a session was always served.

**Fix.** Each session is a register on the shard's replicas, in which the higher version wins.

- A lookup or a listing is answered only after a majority has acknowledged its sessions.
- A continuation first merges a majority's sessions, unless the leader's own has the current version.
- If there is none, and one may have been evicted or lost with all servers, it is refused for a key that existed then and was
  overwritten within the hour. For any other key that existed then, it starts the session again.

**Safety.** A reader that has seen the reply to an open of version V is held by a majority at V or higher. Any later leader's
majority contains one such replica. The shortcut is safe because no session is above the current version. Only an open raises a session
to other content, so a continuation in other content is refused. If that replica has evicted the session, it reports the time.
The key then existed at that time, and a later overwrite has set `content_changed_unix_ms`, so the last rule refuses. The row is read and
confirmed as before, and the exchange only delays or refuses the reply, so linearizability is unaffected. The new fields of
a row depend only on the log, from revision 3.

A replica that has restarted or joined [reports that as a loss](restarted-majority-loses-sessions.md) until it has fetched the
sessions. It does not cover a delete and a new put after a lost session: no row remembers the deleted key. Whether a late request or
a listing in mid-read would reopen a key is decided from the leader's table alone. Servers of v0.3.0
acknowledge copies but answer no queries, so the guarantee starts at revision 3.

**Cost.** A round trip among the replicas for each new pair, once a minute for a pair in use, for each S3 listing that opens keys, and for
each range of a reader that has opened nothing. Exchanges share messages. Throughput was not measured. Every replica now holds every pair, and a session has 48
bytes instead of 40. Where the table evicts, a reader that never opens a key gets 412 for an hour after an overwrite; likewise
after a restart of all metadata servers, and in the first hour after the upgrade.

**Rejected.** Refusing unknown readers after every election, without replication: each rebalancing would refuse reads that start after
the overwrite.

**Tests.** `TestReadSessionSurvivesCrashRightAfterOpen`, `TestFirstRangeAfterListingOpensKeyAtNextLeader`,
`TestRangeIsRefusedIfSessionMayBeLost`, `TestRollingRestartRefusesNoUnknownReader`.

## Gaps that a second reader found

A model read the argument against the code. Each gap needs a lost session.

1. A rewrite with equal content resets `FirstVersionUnixMs` (`shard/succession.go`), so a third, different version is served.
2. So does `promoteRetained`, after the newest version is deleted by its ID.
3. A reported eviction counts only if the leader has no session (`read_session_lookup.go`), not if it has a listing's session of version 0.

**Fix.** `first_version_unix_ms` served both as the key's age and as the mark of an overwrite. Now it never rises while
the key exists, and `content_changed_unix_ms` is the mark. That costs 8 bytes in the row of an overwritten key. A session
of version 0 is treated like none, for evictions and overwrites after its listing. Where the table evicts, that also
refuses the first range of a reader that listed before an overwrite. Both changes only add refusals.

The mark first followed the checksum, which depends on the part boundaries. So about one simulation in 60 reported a refused range of a key whose bytes had never changed.
It now uses the comparison of the sessions. Of 51 simulations with only failovers to old and empty disks, 4 failed before and none afterwards. A reader of part numbers is still refused after any recent overwrite, by the version's time.

**Tests.** `TestLostSessionContinuesInEqualBytesButNotInOtherParts`, `TestLostSessionIsRefusedAfterSeveralChanges`, `TestStaleListingSessionDoesNotHideEviction`.
