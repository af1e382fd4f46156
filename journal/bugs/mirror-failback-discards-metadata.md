# A failback discarded metadata of the second site

Found by a tester (a model). A key had got new metadata and tags there, with the same bytes. No step reported it, and `--adopt` erased them.

**Cause.** Equal content counted as an equal object.

**Fix.** The user metadata, content headers and tags are compared too. A difference from another writer's object is a conflict. An S3 store cannot fail back, so there the further entries of a tool such as rclone are accepted unless `--adopt` would erase them.

**Test.** `TestFailbackReportsEachChangeAtSecondSite`. [The design](../mirror.md) has the safety argument and the cost.

**Review.** A model that had not written the change changed only the content type, the tags or `Cache-Control` at the second site. The failback reported each, and `--adopt` kept both headers.
