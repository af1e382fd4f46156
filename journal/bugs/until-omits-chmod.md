# `publish --until` recorded a mode that the file no longer had

Found by a tester (a model). A `chmod 600` between the last two scans gave a run with the mode 644.

**Cause.** The manifest kept the attributes of the first scan.

**Fix.** It takes those of the scan that confirms it, also for directories and in an ordinary `publish`.

**Cost.** After such a change, the manifest is staged twice.

**Test.** `TestPublishRecordsTheFinalModes`.

**Review.** A model that had not written the change changed the modes of a file and a directory during five publishes, with and without `--until`. Each run had the final modes.
