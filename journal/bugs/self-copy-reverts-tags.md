# A self-copy reverted acknowledged tags

- **Found by** the tester of S3, a model.
- **Symptom.** PutObjectTagging during a CopyObject onto the same key got 200, and the old tags were back afterwards.
- **Cause.** The copy committed the tags that it had read at its start. Its condition names the version, which a change of tags keeps.
- **Fix.** The commit names its source in `tags_source_version`. If it replaces that version, the shard gives it that version's tags.
  The copy of a `versionId` that is current does the same.
- **Safety.** The tags are read in the entry that installs the version, so a change either precedes the entry and is inherited, or follows it.
  Tags are no part of the fingerprint, so retries are not affected.
- **Rejected.** A condition on `tags_revision`: a copy of several GB would fail for a change that it can simply keep.
- **Cost.** A field of `Commit`, from revision 3. Until every metadata server runs v0.4.0, the bug remains.
- **Tests.** `TestSelfCopyKeepsTagsThatChangedDuringIt`, `TestCommitInheritsTagsOnlyFromItsSourceVersion`.
