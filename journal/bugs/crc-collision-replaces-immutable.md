# Other bytes with the same CRC replaced immutable content

Found by the tester of known issues, a model. Content with the CRC's polynomial added at any offset, sent as a multipart
upload, replaced a published file, a write-once key and a deleted write-once key.

**Cause.** The XXH3 of a multipart object depends on its part boundaries, so the CRC-64 alone decided if either object had
parts, which the writer chooses.

**Fix.** If only the CRCs agree, the shard leaves the write undecided, and returns the required checksum and part sizes. The
writer reads its staged stripes back, hashes them at those sizes, and repeats the commit with the result. A write-once key's
tombstone keeps the part sizes.

**Cost.** Such a rewrite reads its bytes once more, within the commit or CompleteMultipartUpload, where a client's timeout
may end it. A native writer without any read grant in the bucket is refused, as are other boundaries over an earlier
tombstone of several parts. Revision 3; the tombstone, the commit, the outcome and ListParts have new fields.

**Safety.** The undecided entry changes nothing, so the write ID still has at most one outcome, and the staged data keeps its
owner and its timers. A comparison relates the commit's content to one checksum. The deciding entry accepts it only if that
checksum is required then, so a delete or a rewrite in between causes another comparison or none. Part IDs fix the content,
and that entry checks them again. A duplicate of an undecided commit may still be in transit, so a later failure without a
recorded outcome is reported as unknown. Staged stripes are shown only to the upload's owner, or to a key that may read the
object.

**Tried.** Reading the stored object at the new boundaries needs no access to staged data. It was built and dropped: after a
delete there is nothing to read, so identical bytes were refused.

**Remaining.** XXH3 is not cryptographic, so a writer who constructs a collision of both checksums is not stopped; that was
not attempted. A stronger digest would not suffice either, since a native client reports its own checksums. A writer of
v0.3.0 sends no comparison, and keeps the old rule, as does an undelete.

**Tests.** `TestEqualCRCDoesNotReplaceImmutableContent`, `TestEqualCRCNeedsComparison`, and those of
`client/comparison_test.go`.
