# The documented rollback destroyed single replicas

The operations tester, a model, found it on real processes. With `replica_count = 1`, taking a metadata server back to v0.2.0 as documented left 4 of 12 shards without a replica.

**Cause.** The manual said to empty the server's directory, and assumed other replicas. The replacement of a server under its name had the same omission.

**Fix.** Both procedures require a `replica_count` of 3 or 5. With 1, the server is drained instead.

**Cost.** With one replica, the server returns under a new name.

**Test.** None in the project, because only the manual has changed.
