# A publish waited for the quota that its own removed files held

Found by the tester of quotas, a model, on a running cluster.

**Symptom.** `publish --until` of a 60 MiB run never ended under a quota of 100 MiB, if the instrument renamed its file
just before the marker. Deleting a scratch file after a refusal did not help either. A repeated `publish` with a create
grant was refused in the same way.

**Cause.** The members of removed files count as staged bytes. The publisher dropped them only at the end of a pass
without an error, and after the marker only with the whole run upload, once the manifest was committed.

**Fix.** A pass drops them before it uploads. Under a quota, so does the final pass, for which it lists the members of
every shard. A drop that fails is repeated. Safety does not depend on a drop: a commit names the content that it expects.

**Cost.** With a quota, one `LIST_MEMBERS` for each shard in a `publish` that stages.

**Truncated files.** No command releases only the parts beyond the end of a file. So the publisher drops a member whose
finished parts exceed its file, and uploads the file again. With `--until` it does that only after a refusal, since a
preallocated file that is truncated just before the marker would otherwise delay every run under a quota. A plain `publish`
has no second try, and always does it under a quota. This lists the parts of each large member that are not cached.

**Tests.** `TestPublishUntilFreesTheQuotaOfRemovedFiles`, `TestRepeatedPublishFreesTheQuotaOfRemovedFiles`,
`TestPublishUntilFreesTheQuotaOfATruncatedFile`, `TestRepeatedPublishFreesTheQuotaOfATruncatedFile`.
