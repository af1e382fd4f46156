# `undelete --recursive` replaced a current run's file by a multipart version

Found by the tester of the run fence, a model. A retained multipart version of the same size replaced a file of a current run, with exit code 0.

**Cause.** The guard of a replacement compared only the size of a multipart version.

**Fix.** It accepts such a version only if the plan has read it and found the checksum in the current manifest.
[The comparison of the manifests](undelete-overwrites-current-nested-run.md) refuses the run earlier.

**Cost.** [The read](undelete-restores-wrong-content.md).

**Test.** `TestUndeletePrefixKeepsCurrentRunOverMultipartFileOfSameSize`.
