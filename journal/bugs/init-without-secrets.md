# `init` replaced a cluster's files with those of a new cluster

Found by the tester of the operator's tools, a model.

**Symptom.** Without `secrets.toml`, `init` succeeded, and the only admin key was lost.

**Cause.** It created new secrets whatever the directory held.

**Fix.** It refuses, before it writes, if `client.toml` or a node file that it would replace names another cluster.

**Cost.** A new cluster needs an empty directory.

**Tests.** `TestWriteKeepsFilesThatItCannotReproduce`.
