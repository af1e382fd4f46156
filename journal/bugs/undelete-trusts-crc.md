# `undelete` replaced an immutable file by other bytes with its CRC

A tester (a model) uploaded, in parts, other bytes with the size and the CRC-64 of a file, and later published that file in place. `undelete --version-id` of the first version replaced it.

**Cause.** If either object has parts, equal CRCs counted as equal content. A commit goes on to [compare the XXH3](crc-collision-replaces-immutable.md); an undelete did not.

**Fix.** From revision 5, an undelete over an immutable version needs equal checksums. A write-once bucket is exempt, since each of its versions was compared at its commit.

**Cost.** Equal bytes with other part boundaries are refused too. The key already has those bytes.

**Test.** `TestUndeleteOverImmutableVersionNeedsMoreThanEqualCRCs`.

**Review.** A model that had not written the change read it, and found no defect. A bucket is write-once only from its creation, as the exemption requires.
