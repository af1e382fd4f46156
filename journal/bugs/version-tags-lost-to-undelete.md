# Acknowledged tags of a named version were lost beside an undelete

- **Found by** the testers of recorded histories, of S3 and of data protection, all models.
- **Symptom.** PutObjectTagging with a `versionId` got 200 and stored nothing, if an undelete or the removal of a delete marker made that version current meanwhile.
- **Cause.** That changes `Object.version` and keeps the tags. The shard refused the change, and the client reported the refusal as success.
- **Fix and cost.** Those of [tags beside an overwrite](set-tags-lost-to-overwrite.md).
- **Test.** `TestVersionTagsSurviveConcurrentUndelete`.
