# `undelete --recursive` succeeded for a part of a run

Found by a tester (a model).

**Symptom.** A removal was interrupted, and repeated later. An undelete after the retention of the first keys restored 15,079 of 20,001, without a manifest, and exited with 0.

**Cause.** A removal deletes the manifest first, so its version and its delete marker expire first. The other files then looked like plain objects.

**Fix.** The files of a run are immutable. The command still restores such an object, but fails with `ErrNotFound` unless a current or retained manifest lists it. A repetition fails alike.
Keeping the manifest until its last file expires would need an order between shards, and would not cover a manifest that was deleted permanently.

**Cost.** One listing of versions for each directory above such an object. The error also names the files of an unfinished publish, and a Go program's own immutable objects.

**Test.** `TestUndeleteReportsFilesWhoseManifestHasExpired` fails without the fix.
