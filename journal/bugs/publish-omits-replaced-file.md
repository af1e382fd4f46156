# `publish` and `verify` omitted a file that was replaced during each listing

Found by a tester (a model). On Btrfs, a program renamed a new `status.json` into a directory of 20,000 files every 5 ms. Both commands exited with 0 for a run without that file.

**Cause.** POSIX lets a listing omit an entry that is added during it, so two scans agreed.

**Fix.** A listing counts only if its directory was unchanged, by [one rule for all scans](../stable-scans.md).

**Test.** `TestManifestEqualsTheDirectoryAtOneInstant`, `TestExcludedEntriesOfALocalDirectoryMayChangeContinuously`.

**Review.** A model that had not written the change moved a file between two directories of Btrfs at four rates. Three commands failed without a manifest, and one listed the file once.
