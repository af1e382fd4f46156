# A run was never mirrored to MinIO beside one with a longer name

Found by a tester (a model), without a fault. Beside `run-42-repeat` with 1,200 files, `run-42` never got its manifest. After its removal, a sweep exited with 0 and left 1,198 of its files.

**Cause.** For a listing after `run-42/FILE`, MinIO 2025-01-20 returns too few keys and says that there are no more. It appears to count the keys of `run-42-repeat/`, which precede that key, toward its page. The mirror took the unlisted keys for absent, even after a 412. A versioned bucket did the same for the keys below one with a delete marker.

**Fix.** The end of a listing counts only if its start key has no slash beyond the prefix. Otherwise the mirror lists the key's directory and each enclosing one. A lookup lists only the common directory of its keys. And no listing shows the absence of a key that the process has created, or has been refused for its existence.

**Second fix.** A reviewer (a model) found that such a page can also have a gap. After it has stopped, MinIO appends one later object of each enclosing directory, such as `samples.csv` after the runs. The listing continued from there, and a sweep still left the run. So the mirror drops one object from the end of such a page for each level of directories. Listings of 46 trees, 25 of them random, then matched their keys.

**Cost.** Up to two requests for each level of directories, at the end of a listing, and 16 bytes or so for each of up to a million created keys.

**Tests.** `TestMirrorToMinIOBesideRunWithLongerName`, `TestMirrorToMinIOBeforeObjectAfterRuns`, `TestMirrorToMinIOBelowDeletedKey`.

A second reviewer (a model) has read the second fix. It found no defect.
