# The range guard misses a recreated key after a lost session (open if the loss follows the put)

Found by a model that read [the guard's safety argument](bug-range-guard-lost-pairs.md). A reader opens a key, the only metadata server restarts, and the key is deleted and
written again. The reader's next range got 206 from the new object.

**Cause.** Without a session, the guard refuses only a key whose row shows an overwrite. A delete removed the row.

**Fix.** A removal leaves a row in table `R` for one to two hours. The key's next version inherits the times in it, and records
`recreated_unix_ms`. If the latest loss precedes that time, the reader cannot have opened the new object, and is refused as after an overwrite.
A listing opens a recreated key of any size, so that a reader that starts with one is not unknown.

**Safety.** The rows depend only on the log, from revision 3. A session in the removed content ends an hour after the removal, and shard time never outruns
real time, so the row outlasts it. The inherited times only add refusals. A later change of content clears `recreated_unix_ms`, so neither
the exemption below nor the listing hides an overwrite. Rows are read and confirmed as before.

**Cost.** One row for each delete, and up to two reads of absent rows for each new key. In three alternating runs on a busy machine, `BenchmarkCommit` took
15.9–17.1 µs instead of 13.7–16.4 µs. After a loss, a program that sends only later ranges gets 412 for a recreated key, as for an overwritten one.

**Open.** If sessions are lost after the put, these two readers send the same request to the same state. A table that evicts continually is nearly always in this case.

| Requests | Right answer to the last |
|---|---|
| An open; a delete and a put; the loss; a range | 412 |
| A delete and a put; an open; the loss; a range | 206 |

Refusing both was built and run. `aws s3 sync`, rclone, mc, s5cmd, s3fs and a pyarrow dataset each read 20 keys of 300 KB that had been recreated before they started.
The table shows the failures. For overwritten keys, the tools in its last column fail in every build.

| Loss | Before, and with this fix | Refusing both |
|---|---|---|
| A restart before the deletes | none | none |
| A restart at the first GET | none | `aws s3 sync`, 20 files; pyarrow |
| 1,000 listings of 1,000 other keys at the first GET; only these two tools ran | none | `aws s3 sync`, 19 files; pyarrow |

| Other option | Verdict |
|---|---|
| Refuse every key created since the loss, or since the shard's latest delete | Refuses keys that never had other content, and [bcftools](bug-tools-mishandle-refused-range.md) would lose records of those |
| Record deletes in the session table | The fault that loses the session loses those too |
| Find the delete among the stored outcomes | Their rows are ordered by write ID, so each lookup would scan a day of writes |
| Sessions on disk | [Tried as a prototype](bug-listing-hides-lost-session.md#sessions-on-disk) |

**Tests.** `TestLostSessionIsRefusedAfterSeveralChanges`, `TestLostSessionContinuesInRecreatedKeyOnlyWithEqualContent`,
`TestReadThatStartsInRecreatedKeyIsServedDespiteLostSessions`, `TestRemovalOutlastsReadSessionsAndThenExpires`, and the known issue `s3/lost_session_misses_recreated_key`.
