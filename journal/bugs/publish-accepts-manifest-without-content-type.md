# Publish accepted a manifest that no watch reports

- **Found by** a tester, a model.
- **Symptom:** After `put` had copied a manifest, `publish` to that prefix succeeded, but `watch --runs` never reported the run.
- **Cause:** `publish` compared only the manifest's content. A watch also requires its content type.
- **Fix:** Once all files are verified and the manifest is renewed, `publish` puts the same bytes again with that type.
- **Safety:** The put is conditional on the renewed version. It commits only if that manifest has stayed current, and no deleter
  passes a current manifest.
- **Cost:** In this case the manifest gets a new version, and a key with only a create grant is refused.
- **Test:** `TestPublishSetsTheContentTypeOfAnExistingManifest`.
