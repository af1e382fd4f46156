# An undelete changed the result of point-in-time reads

Found by the tester of S3 versioning, a model. After put A, put B, delete and `undelete`, `rclone --s3-version-at` and `mc --rewind` returned A for a
time at which B was current.

**Cause.** An undelete moved the version, with its ID, to the head of the history and gave it a new time. The tools choose the newest entry up to a
time, so a content that was current during two periods needs two entries.

## Options

| Option | Result |
|---|---|
| Keep the old time | Hides the key from reads of the present, and lets expiry delete it again. |
| One ID on both entries | A tool that deletes noncurrent versions would delete the current one. |
| Leave a copy with a new ID at the old position | Built twice. The tester's script passed, but 5 and 6 tests of listings and expiry failed, since the ID of an old entry changes. |
| Keep the retained version from expiring while its content is current | Its ID would stay valid. But once the entries above it expire, reads of their times would return it. |
| Add a version with a new ID, as an S3 copy does | Chosen. It changes what v0.4.0 promised about IDs, so it needs revision 4 and an upgrade step. |

## Fix

From revision 4, a history is append-only: no entry changes its position, ID or time. An undelete adds a version that shares the content of the
retained one, which expires as it would have. This also removes the cause of [two](version-listing-omits-undeleted.md)
[bugs](version-id-marker-skips-versions.md) of paged listings. Their fixes stay for rolling upgrades and stored data, and are tested at revision 3.

Three rules compared version IDs to learn that a version was already restored: the refusal of an undelete with nothing to undo, a repeated
`undelete --recursive --version-id`, and concurrent restorations of one run. They now compare `origin_version`, the log index of the content's put.
Checksums would not do, since two puts of the same bytes may differ in their metadata. The outcome names both IDs, since a retry's fingerprint covers the old one.

## Safety

The new row takes a reference to the fragments in the entry that adds it, and the retained row keeps its own. Each row passes its reference to a garbage row when
it is removed, under its own version number, so [the argument](../retained-versions.md#safety) is unchanged. A manifest is matched to its files by size
and checksum, never by version ID.

## Cost

One more retained row until the source expires, with a second copy of an inline object. `du` counts the source as retained, although it shares its fragments.
Deleting a content for good takes both IDs. A client of v0.4.0 does not know `origin_version`: it restores a selected run again although that is current,
can report a concurrent restoration as a conflict, and reports a repeated `--write-id` of a manifest's undelete as reused.

**Tests.** `TestUndeleteKeepsTheResultOfPointInTimeReads`, `TestUndeleteChangesNoEntryOfTheHistory`, `TestUndeletedRunOutlastsTheVersionsThatItWasRestoredFrom`,
`TestShardAgreesWithModel`, and three mutants.
