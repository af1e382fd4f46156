# A delayed overwrite broke a run in an S3 store

Found by a model that reviewed the mirror, with MinIO and without `--delete-after`. A file held A, B and A in turn, and was then published. One share's completion of B was delayed until the other share
had committed the manifest. The run then had B, and each later mirror reported a conflict.

**Cause.** The manifest's writer accepts the first copy of A, and aborts no upload of its files. A replacement refused each key that a manifest lists, even to write the listed content.

**Fix.** A replacement may write the size and the checksum that each manifest above it lists. That cannot break a run. So the next comparison of the key repairs it.

That left the run broken meanwhile, and for good if B was immutable. So the manifest's writer now also aborts the uploads of each file whose copy is not of the source's current version.
[The journal](../mirror.md#uploads-as-the-intents-of-s3) has the argument and the cost.

A model that read that fix found one gap: the writer ignored a refused abort, so a process with a create grant still committed beside another's overwrite. It now reports the manifest, and tries again.

**Tests.** `TestManifestWaitsForOverwriteThatItMayNotAbort`, `TestLateOverwriteChangesNoFileOfRun`, `TestManifestFollowsNoOverwriteThatPrecedesItsAbort` and `TestComparisonRepairsFileOfRun`.

**Review.** A model that had not written the change compared the three further aborts with the code, and found no gap beyond the known issues. It did not run MinIO.
