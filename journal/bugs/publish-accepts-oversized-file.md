# `publish` began to upload a file above 1 TiB

Found by a tester (a model). `--dry-run` exited with 0, and a staged publish uploaded what no commit could accept.

**Cause.** The scan's validation checked no size.

**Fix.** It lists such a file with the other unsuitable entries, and `--until` stages none.

**Test.** `TestPublishRefusesAnEmptyDirectoryNameAndAnOversizedFile`.

**Review.** A model that had not written the change saw the test fail without the fix.

A second one tried `--dry-run`, `--until`, `--follow-links` and exactly 1 TiB on the real program, and found no defect.
