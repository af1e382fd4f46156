# The range guard missed a recreated key after a lost session

Found by a model that read [the guard's safety argument](range-guard-lost-pairs.md). A reader opens a key, the only metadata server restarts, and the key is deleted and
written again. The reader's next range gets 206 from the new object.

**Cause.** Without a session, the guard refuses only a key whose row shows an overwrite. A delete removes the row.

| Option | Verdict |
|---|---|
| Refuse every key created since the loss, or since the shard's latest delete | Refuses keys that never had other content, and [bcftools](tools-mishandle-refused-range.md) would lose records of those |
| Record deletes in the session table | The fault that loses the session loses those too |
| Find the delete among the stored outcomes | Their rows are ordered by write ID, so each lookup would scan a day of writes |
| A tombstone for each deleted key, kept for an hour, that the next put turns into `content_changed_unix_ms` | Built and reverted; see below |

**Failed attempt.** The tombstones helped only if the loss preceded the put. Refusing after a later loss too failed `aws s3 sync` and pyarrow on keys
that had been recreated before they started. To avoid needless refusals, a listing opened recreated keys of any size.
A tester of the range guard, a model, found three regressions:

- Those listings evicted other sessions: 199 of 200 second ranges came from the new object, without any fault.
- After a lost session, such a listing hid a later overwrite of a small key.
- Tombstones held whole keys, so deleting empty objects with long keys did not make puts resume on a full metadata disk.

**Fix.** From revision 4, a delete writes a row with a hash of the key and the removed content's checksums, for 61 to 122 minutes. A put of an absent key takes it for the replaced version,
so the guard sees an ordinary overwrite, and has no rule for recreated keys. That avoids the three regressions: only `aws s3` opens small keys by a listing, [a listing hides no loss](listing-hides-lost-session.md), and a row has a fixed size.

**Safety.** The rows depend only on the log, and only set fields that add refusals. A session lasts an hour of real time, and shard time is never faster. Deletes before revision 4 have no row.

**Cost.** A row for each delete. In a shard with a delete in the last two periods, a put of a new key reads up to two absent rows; throughput was not measured. A recreated key gets the needless refusals of an overwritten one.
Listed sessions of large overwritten keys now have a high priority, so that small gets do not cause those.

**Tests.** `TestLostSessionIsRefusedInRecreatedKey`, `TestRemovalOutlastsReadSessionsAndThenExpires`. For the first two regressions, `TestListingsOfSmallRecreatedKeyEvictNoSession`
and `TestListingOfSmallRecreatedKeyDoesNotHideLaterOverwrite`.
