# `undelete --recursive` refused a run that holds a copy of a manifest

Found by the tester of data protection, a model. A wholly retained run with `input/manifest.json` never got its manifest back.

**Cause.** The copy was taken for a nested run that lacked its files.

**Fix.** A manifest is an ordinary file if it has no manifest's content type, and an enclosing run lists it but not all of its files.
A copy that an S3 tool has given the type `application/json` cannot be told from a nested run, and still counts as one.

**Cost.** None.

**Test.** `TestUndeletePrefixRestoresCopiedManifestAsFile`.
