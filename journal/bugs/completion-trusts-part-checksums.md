# `CompleteUpload` stored unchecked checksums

Found by the tester of the Go package, a model. With parts that lacked `Checksum`, all objects of one part count had one checksum and ETag. Other content of equal size then replaced a write-once key.

**Cause.** The client computed the object's checksums from its arguments, and the shard compared only part IDs and the total size.

**Fix.** The commit carries each part's checksum and CRC, and from revision 3 the shard refuses a mismatch with `ErrInvalidPart`.

**Safety.** The check only refuses, before any change, and depends only on the entry and the shard's rows. A finished part never changes, so a part from `Finish` or `ListAllParts` passes.

**Cost.** About 30 bytes per part in the log entry. Earlier clients and revisions are not checked.

**Test.** `TestCompleteUploadRefusesAlteredParts`.
