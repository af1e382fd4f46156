# After an outage during its commit, `publish --until` refused its own files

Found by a tester (a model). The metadata servers paused once the first file was visible, and the instrument appended to a log. The command exited with 4, and the write-once prefix could never hold the run.

**Cause.** Every try discarded the verified scan, although files of it were committed.

**Fix.** A try after the verification continues that manifest. A file whose commit had an unknown outcome is compared with its entry, and not with the local file.
Only a lost member whose file has changed leads to a new scan.

**Limit.** A publisher that is killed in that window needs a [commit record](../commit-records.md).

**Test.** `TestPublishUntilCommitsTheVerifiedStateAfterAnOutage`.

**Review.** A model that had not written the change saw the test fail without the fix.
