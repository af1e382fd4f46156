# watch --runs never reported a run with an empty prefix

- **Found by** the tester of runs, a model.
- **Symptom:** `publish DIR runs/$RUN_ID/` with an empty variable succeeded. No watch reported the run, and `rm --recursive`
  refused it.
- **Cause:** Its manifest is `manifest.json`, and the watch selected `/manifest.json`.
- **Fix:** `Publish` refuses an empty prefix. The watch reports such a run that is already stored.
- **Cost:** A program that published to the top of a bucket needs a prefix.
- **Test:** `TestPublishRefusesAnEmptyPrefix`, `TestWatchOfRunsReportsOnlyTheManifestOfACopiedRun`.
