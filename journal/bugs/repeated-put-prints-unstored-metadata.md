# A repeated put printed metadata that was not stored

- **Found by** a tester, a model.
- **Symptom:** `put` with a used `--write-id` and another `--metadata` printed the first version with the new metadata.
- **Cause:** A write is identified by its bytes and its condition, and its outcome holds no metadata. The result repeated the request's.
- **Fix:** With both flags, `put` looks the key up and prints the stored metadata. If that version is not current or not readable, it
  prints none and warns. A conflict instead would fail the retries of scripts whose metadata holds a time.
- **Cost:** One lookup for such a put.
- **Related:** [The same bug in Go](repeated-put-returns-unstored-metadata.md).
- **Test:** `TestRepeatedPutPrintsOnlyStoredMetadata`.
