# The check of the runs kept a manifest above other multipart content

- **Found by** the tester of the latest fixes, a model. No release has the check.
- **Symptom.** After a backup, a run was removed, and S3 multipart uploads stored other bytes of the same sizes under its keys. Once the manifest's shard was
  restored, `recover` reported nothing, the manifest was served, and `download` failed.
- **Cause.** The checksum of a multipart object is not that of its content, so the check compared only its size.
- **Fix.** Unless the listing already shows a lost file, the check reads each multipart file. At the first unreadable one it stops, and the run is `not checked`,
  like one with an [unreadable manifest](unreadable-manifest-skips-run-check.md). The report names the object. The check ends once that is readable or removed.
- **Safety argument.** A manifest is newly renamed only if a lookup or a complete read contradicts it. A failed read renames nothing and keeps the manifests withheld.
- **Cost.** While manifests are withheld, every multipart file of a run is read, one at a time per run, and again by a repeated command. `publish` writes none,
  but S3 copies of runs have many. `--skip-run-check` avoids that.
- **Regression.** The first fix continued after an unreadable file, and each took the request timeout: 92 s for 3 reclaimed files, as the tester of the client, a model,
  measured. Now [all such runs together](run-check-waits-for-each-unreadable-run.md) cost one timeout. `TestRunCheckStopsAtFirstUnreadableMultipartFile` covers it.
- **Tests.** `TestRunCheckComparesContentOfMultipartFiles`, `TestRunCheckDoesNotEndWhileMultipartFileIsUnreadable` and
  `TestRunCheckEndsOnceReclaimedMultipartFileIsRemoved` fail without the fix.
