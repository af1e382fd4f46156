# `undelete --recursive` overwrote a current nested run

Found by the tester of data protection, a model. The files of a current run got the content of an earlier, deleted run above it.

**Cause.** The outermost manifest took precedence even over a current one, and the manifests were compared only after the write.

**Fix.** Before any key of a deleted run is written, its manifest is compared with the current ones above and below it. If they describe different
content for a key, the whole run stays deleted, and the command names both. Other runs are restored. Manifests are compared with each other, since
the stored checksum of a multipart version shows nothing.

**Cost.** A current nested manifest is read once more for each deleted run above it.

**Test.** `TestUndeletePrefixSkipsRunThatConflictsWithCurrentNestedRun`.
