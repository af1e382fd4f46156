# A conflict with a deleted key left a write-once prefix unusable

Found by the tester of the client's fixes, a model. After an interrupted publish and its removal, a publish of other content stored 297 of 300 files
before a deleted key refused one. Neither directory could then be published there.

**Cause.** The lookups before the first upload took a tombstone for an unused key.

**Fix.** They detect tombstones, and those files are uploaded before all others. A deleted key accepts only its former content, so such an upload blocks nobody.
A refusal is a conflict: the publisher uploads nothing further, and releases its claim.

**Rejected.** Returning the tombstone's checksum needs a new field, and a second implementation of the put's comparison of multipart content.

**Cost.** A second lookup for each key that already has an object. A publisher that fails may have restored deleted keys with their former content.

**Test.** `TestPublisherUploadsNothingAfterConflictWithDeletedKey` fails without the fix.
