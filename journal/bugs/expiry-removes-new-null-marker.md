# Expiry undid deletes under suspended versioning

- **Found by** a model, the tester of recorded histories.
- **Symptom:** With an `ExpiredObjectDeleteMarker` rule, 354 of 6,150 keys returned after `rm --recursive`, among them manifests without their files.
- **Cause:** A pass listed a `null` marker that preceded no version. A delete replaced it by a new `null` marker above a version.
  The pass named its target only by that ID and `if_absent`, which every marker meets, and this rule has no minimum age.
- **Fix:** `DeleteVersion.marker_version` holds the listed marker's version, and the shard fails the write if the selected entry has another one.
- **Safety:** A marker's version is the log index of its delete, and never changes. Entries join a history only at its head, so a marker that
  precedes no version never will. The check applies from revision 3, below which a pass removes nothing. Each removal has a new write ID,
  so the fingerprint need not cover the field.
- **Cost:** One field in the log entry.
- **Test:** `TestNullMarkerAddedAfterListingSurvives`.
