# An undelete restored another `null` version than it had checked

- **Found by** a model, in a search for the mistake of [expiry](expiry-removes-new-null-marker.md). It was shown in a simulated cluster.
- **Symptom:** `undelete`, with or without `--recursive`, made a manifest current without its files. During the call, versioning was
  suspended, another run was published, versioning was enabled, and that run was deleted.
- **Cause:** The client checked the files of one manifest, and then named it only by the reused ID `null`. It named files likewise.
- **Fix:** Such an `Undelete` carries the checksum of the version that was read or listed. The shard takes a version with another one for missing.
  The version number would not do: it changes when a concurrent call restores the same version.
- **Safety:** The check only adds a refusal, and applies from revision 3. The fingerprint omits the checksum, so a repeated write ID keeps its outcome.
- **Cost:** One checksum in the log entry for a `null` version.
- **Limits:** Nothing is checked below revision 3, or for a single `manifest.json` that is too large to be read as a manifest.
- **Other uses of `null`:** A self-copy, a delete with a size or time condition, and tags below revision 3 already require the observed version.
  A download verifies the bytes that it reads.
- **Test:** `TestUndeleteRefusesReplacedNullManifest`.
