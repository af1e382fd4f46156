# The check of the runs skipped a manifest with a charset

- **Found by** a model, and reproduced in a simulated cluster. No release has the check.
- **Symptom.** After a recovery, a copied manifest with the content type `application/json; charset=utf-8` was served without one of its files.
- **Cause.** `publish` and `watch` compared a prefix of the content type, but the check and `undelete` all of it.
- **Fix.** All use `protocol.HasContentType`, which keeps the rule of `watch`, since released servers apply that.
- **Safety argument.** Such a manifest now takes the same paths as one without a parameter. Its content must still be a valid manifest.
- **Cost.** None.
- **Test.** `TestRunCheckRecognizesManifestWithContentTypeParameter` fails without the fix.
