# Publish exited with 1 over another program's manifest.json

- **Found by** a tester, a model.
- **Symptom:** Exit code 1, where the manual gives 4 for a manifest with other content.
- **Cause:** `publish` returned the decoder's `ErrInvalidManifest` unclassified.
- **Fix:** The error also wraps `ErrPreconditionFailed`, whether the object precedes the call or appears during it.
- **Cost:** None.
- **Test:** `TestPublishOverAForeignManifestFailsItsPrecondition`.
