# `init` discarded the only admin key

Found by the tester of the operator's tools, a model.

**Symptom.** After a rotation of the admin key and any mistake in `client.toml`, `init` wrote the revoked first key again.

**Cause.** Every error of loading that file was ignored.

**Fix.** Only a missing file is ignored.

**Cost.** None.

**Tests.** `TestWriteKeepsFilesThatItCannotReproduce`.
