# A repeated Go put returned metadata that was not stored

- **Found by** a model, as the limit of [the command's fix](repeated-put-prints-unstored-metadata.md).
- **Symptom:** `Put` with a used write ID returned the first version with the second call's metadata, tags and ETag. `Commit` and `CompleteUpload` share that code.
- **Cause:** The result was built from the request, and the reply did not tell a replayed outcome from a new one.
- **Fix:** The reply marks a replay. If an earlier call can have used the ID, the client looks that version up. If it cannot, it returns no metadata or tags.
- **Safety:** The mark is in no log entry and no row, so replicas of any release keep equal state.
- **Cost:** One lookup, of at most 2 s, for a replayed write with its caller's ID.
- **Limits:** Without a readable version, a custom ETag and `IsImmutable` are still the request's. A leader before v0.4.0 sets no mark, so the command keeps its own lookup.
- **Tests:** `TestRepeatedPutReturnsOnlyStoredMetadata`, `TestRepeatedCommitReturnsStoredETag`.
