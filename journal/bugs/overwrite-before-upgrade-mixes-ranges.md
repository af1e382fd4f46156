# A ranged read mixed two versions if the overwrite preceded revision 3

Found by the tester of upgrades, a model. After an upgrade that lost the read sessions, 20 of 20 overwritten keys answered a later range with 206.

**Cause.** After a possible loss, a continuation is refused if `content_changed_unix_ms` is recent. Rows from before revision 3 have 0 there, which meant "never overwritten".

**Fix.** For such a row from the last 61 minutes, a reader's lookup also reads the outcome of its write. Unless that shows no previous version, the lookup
reports a change of content at the modification time, in a key of unknown age. A write at revision 3 inherits the same values, so a rewrite of equal bytes does not hide them.

**Rejected, not built.** Taking every recent old row for an overwrite would refuse ranges of keys that were written once.

**Safety.** The inferred times only add refusals; the selected version and its data are unchanged. Both rows come from one snapshot.
Apply uses only replicated state, and only at revision 3, so replicas agree and earlier entries replay as before.

**Cost.** For an hour, S3 lookups of those rows bypass the row cache. An old rewrite of equal bytes counts as an overwrite, as does
a write whose outcome has expired, which takes a `write_id_retention` near an hour or an old write ID.

**Limit.** Before revision 3, neither a delete followed by a put nor the promotion of a retained version is detected in this way.

**Test.** `TestOverwriteBelowRevision3IsReportedToReaders`. After such an upgrade, `aws s3 sync`, s5cmd, rclone and mc copied new and overwritten keys and exited with 0.
