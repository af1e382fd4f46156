# During an upgrade, a repeated GET continued in a recreated key

Found by a model that reviewed the [first open](../first-open.md), before its release. At revision 3, `aws s3 cp` opened a large object, and the shard's leader failed. The next leader lacked the session,
which the other follower held. The key was deleted and written again with 1,000 bytes. The tool's repeated GET got 200 instead of 412, so its file would keep the old tail.

**Cause.** A first open asks no other replica, because a row without a history proves that no session has other content. But a delete leaves a history only from revision 4.

**Fix.** A shard has no first opens below revision 4. If it has had a delete by then, that lasts for another 61 minutes of shard time, after which every session of such a version has expired.
Those lookups take the earlier order, with its query of a majority.

**Rejected.** Checking only the present revision: a session outlasts the upgrade by up to an hour.

**Tests.** `TestRepeatedGetOfRecreatedKeyIsRefusedDuringAnUpgrade`, which has a mutant, and `TestUnrecordedRemovalIsReportedUntilItsReadSessionsHaveExpired`.

**Review.** A model that had not written the fix found it correct for deletes at revision 3. It found one gap: a delete below revision 3 does not set `max_removed_unix_ms`, so it starts no such period.
So every shard that is older than 5 s at its first entry of revision 4 now starts one (`TestRemovalBelowRevision3IsReportedToo`).
Another model read that change, and found it safe: it depends only on replicated state, and only disables first opens and fails removal marks from below revision 4. It ran no upgrade.
