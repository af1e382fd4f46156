# A changed copy in an S3 store counted as mirrored

Found by a tester (a model). A program had edited 100 bytes, and kept the size and the user metadata.

**Cause.** A comparison trusted the stamp.

**Fix.** A second entry predicts the ETag of an object of up to 8 MiB. The metadata of a larger one precedes its parts, so its ETag would need a second read of the source, which halves the rate under `--bandwidth`. Instead it gets a part size that no tool uses, and a HeadObject of part 1 checks that. An object that fails either check is read. So only a program that keeps the part size on purpose is missed, and any change to a copy that v0.5.0 has written. Checksum headers were rejected, since an absent one can also mean a store without them.

**Test.** `TestChangedCopyInS3StoreLosesItsStamp`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change changed the last byte of copies of 100 bytes and of 9 MiB. Both were conflicts, and a sweep kept them.
