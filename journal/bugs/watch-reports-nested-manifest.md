# watch --runs reported a run's own manifest.json

- **Found by** the tester of known issues, a model.
- **Symptom:** During `aws s3 sync` of a run, it reported `report/manifest.json`, before the run had a manifest.
- **Cause:** It relied on the name and the content type, which S3 tools set by the extension.
- **Fix:** The client reads each candidate, and decodes up to 100 files. Unless the object is immutable, one of those files must
  also be stored below its prefix, which excludes a saved copy of another run's manifest. It omits a candidate only on a definite
  answer, and retries otherwise. The flag alone would not do: a repeated `publish` makes a copied run's files immutable.
  [A later fix](watch-misses-completed-copy.md) replaced this rule: missing files were no definite answer, and the code trusted the flag.
- **Cost:** One get for each candidate, and lookups for a copied one; not measured. An outage of what these need delays the events
  of the same metadata server. A nested directory that is itself a complete copy of a run is still reported, since nothing tells
  it from one. `TestWatchOfRunsContinuesAfterPagesOfOmittedEvents` used `{}` as its manifest, and now has a valid one.
- **Test:** `TestWatchOfRunsReportsOnlyTheManifestOfACopiedRun`, `TestWatchOfRunsWaitsUntilItCanReadACopiedManifest`.
