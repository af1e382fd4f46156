# The check of the runs skipped a manifest without a content type

- **Found by** the tester of backup and recovery, a model. No release has the check.
- **Symptom.** A run was copied through S3 without content types. After a recovery, its manifest was served with 7 of 16 files, and `recover` printed nothing.
- **Cause.** The check took each such manifest for a file of another run.
- **Fix.** It checks every valid manifest. It keeps and prints one that an enclosing run lists without all its files, and a copy that has none of them.
- **Safety argument.** An enclosing run that lists the manifest either keeps it, or lists the absent file too and is already incomplete. A rename keeps the bytes.
- **Cost.** A listing per such manifest, and a read of its multipart files.
- **Test.** `TestRunCheckRenamesManifestWithoutContentType` fails without the fix.
- **Regression,** found by the recovery tester, a model. If a nested file was deleted but retained, the check renamed the nested manifest, whose versions belong to other keys, and then the enclosing one.
  It now keeps a copied manifest that an enclosing run lists, if that run has lost no file. That run still downloads with all those files, so the recovery has separated none.
  This costs one more check of the enclosing run per incomplete nested one. The test is `TestRunCheckKeepsNestedManifestWhoseFileIsRetainedForTheEnclosingRun`.
