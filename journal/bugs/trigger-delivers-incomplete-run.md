# A trigger started a pipeline for a run without its files

Found by a tester (a model).

**Symptom.** An S3 tool deleted the files of a published run, and was interrupted before the manifest. A trigger then delivered the run, with 0 of 8 files.

**Cause.** A watch reports a committed manifest without a check of its files, and a trigger looked up only the manifest.

**Fix.** Before each try, the trigger looks up all files. If one is missing, or the check fails, the run becomes a pending manifest of the watcher, which reports it again once it is complete.
A skipped run would be lost, since a repeated `publish` restores the files without a new manifest.

**Cost.** Each try reads the manifest and looks up its files in batches, and the first reads the multipart files of a copy again. A trigger needs a read grant on the files, and delivers nothing during an outage.
A plain watch checks nothing, since that would cost watchers times files.

**Tests.** `TestTriggers/incomplete` fails without the fix. `TestDeferredRunIsReportedAgainOnceItIsComplete` covers the cursor.

**Review.** A model that had not written the change stopped or killed a trigger 30 times with 40 deferred runs. It delivered none early, and each once after its repair.
