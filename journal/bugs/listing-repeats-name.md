# A name that was listed twice broke a manifest, and ended `publish --until`

Found by a tester (a model). On XFS, a link or a directory was created again during the first listing. `publish` exited with 0 for a manifest that every reader refuses. For a file, `--until` exited with "occurs twice in a batch",
and a large one could be staged by two goroutines with one map.

**Cause.** POSIX lets a listing repeat an entry that is removed and added. Nothing removed the repetition, or validated the manifest.

**Fix.** The walk removes repeated paths, and `putManifest` applies the decoder's checks before it stages anything.

**Test.** `TestManifestEqualsTheDirectoryAtOneInstant`, `TestInvalidManifestIsNotStored`.

**Review.** A model that had not written the change saw `TestInvalidManifestIsNotStored` fail without the fix.
