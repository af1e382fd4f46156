# Keys with one XXH3-64 shared their closed uploads

**Found by** a model, from reading the code after [the same fault in outcomes](key-hash-collision-drops-delete.md), and shown on a shard with constructed keys.
An abort on one key made the other's `CreateUpload` fail. It needs the upload's ID in advance, which the clients choose at random.

**Cause.** A closed upload's row identified the object key only by that hash.

**Fix.** From revision 3, the row key ends with 16 bytes of the key's SHA-256.

**Safety.** A lookup tries the new row key and then the old one, so an upload that was closed before the upgrade stays closed. Both forms begin with the
upload's ID, so the horizon drops both.

**Cost.** 16 bytes per closed upload, and one more read for each new upload.

**Tests.** `TestKeysWithEqualScopeHaveSeparateClosedUploads`, `TestUploadClosedBeforeRevision3StaysClosed`.
