# A download by part number continued in other parts

Found by the tester of the S3 gateway, a model. After the same bytes were uploaded in other part sizes, the concatenated parts were wrong.

**Cause.** The range guard accepted an equal CRC-64, but a part number depends on the boundaries.

**Fix.** A request with `partNumber` compares the checksum, which covers the boundaries. Only an open replaces the checksum in a session.

**Cost.** Such a download now fails, also in a write-once bucket. A leader of v0.3.0 ignores the new field.

**Tests.** `TestPartNumberDoesNotContinueInOtherParts`.
