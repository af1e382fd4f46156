# `publish --in-place` committed the files of a killed `publish`

Found by a tester (a model). 20 s after the kill, 7 of 200 files became a run.

**Cause.** It took over the publisher's claim once that was idle, although the intent was still open.

**Fix.** From revision 5, a shard gives no idle claim to the source of publishers in place. These also count the idle intent of an enclosing or nested prefix.
The renewals after their commit now report a file that was deleted just before it, which had exit code 0.

**Safety.** The change only refuses an `OpenIntent`, by the entry's revision, so all replicas agree.

**Limit.** After `stage_timeout`, and for an S3 tool at any time, nothing records that an upload was incomplete. The delete is reported but not prevented, since the file and the manifest have different shards.
The fault workload had accepted success in that race. It now also accepts this error, only beside a delete by name, and requires that the run then lacks a file.

Two lasting records of an interrupted `publish` were considered, and not built. Refusing immutable objects that no manifest lists, or files that name a higher file count,
also refuses for good a run whose manifest and unwanted files were deleted on purpose. A row that outlives the intent has no event that ends it if the user finishes the upload with another tool, and omits a file.
Either needs an option that overrides it, and neither covers an S3 tool.

**Cost.** No further request. The command is refused for `stage_timeout` instead of 15 s.

**Test.** `TestPublishInPlaceRefusesTheFilesOfAnInterruptedPublisher`, `TestPublishInPlaceReportsADeleteJustBeforeItsCommit`.

**Review.** A model that had not written the change found the refusal correct, and added a test that revision 4 is unchanged. The workload still allows an incomplete run only beside a delete by name. The report missed a [replaced file](in-place-accepts-replaced-file.md).

A second reviewer (a model) agrees that no fix exists for an S3 tool, whose failed upload has the requests of a complete, smaller one. For an interrupted `publish`, a fix is possible and was not tried.
