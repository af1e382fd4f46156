# A download failed while its run was undeleted

Found by the tester of runs, a model. It reported a file as deleted that was retained or current throughout.

**Cause.** After a failed lookup, it searched only the retained versions. The undelete had made the version current in between.

**Fix.** The search covers the current version too. The read is by version ID, which an undelete keeps.

**Cost.** A current multipart version with the listed size and other content is read twice.

**Test.** `TestDownloadReadsFileThatIsUndeletedMeanwhile`.
