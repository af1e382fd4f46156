# Keys with one XXH3-64 shared their write outcomes

Found by the tester of S3 versioning and grants, a model, with constructed keys. DeleteObjects reported two keys as deleted and left one,
and a key with a grant on one prefix could abort a write to another.

**Cause.** An outcome's row identified the object key only by that hash.

**Fix.** From revision 3, the row's key ends with 16 bytes of the object key's SHA-256.

**Safety.** A lookup tries the new row key and then the old one, and a row is rewritten where it was found. So a write has one row, and outcomes from before
the upgrade stay valid. Only those can still be shared, until `write_id_retention` drops them.

**Cost.** 16 bytes per outcome row and expiry row, one SHA-256 per write, and a second read for an absent outcome that the filter of recent IDs does not exclude.

Closed uploads [had the same fault](key-hash-collision-closes-upload.md).

**Tests.** `TestKeysWithEqualScopeHaveSeparateOutcomes`, `TestOutcomeFromBeforeRevision3IsReplayed`.
