# `Put` called an immutable version mutable

Found by the tester of the Go package, a model. After a put of the same bytes to an immutable key, `Put` returned `IsImmutable` false, and `Stat` true.

**Cause.** The shard passes the flag on to the new version, but the result was built from the request.

**Fix.** The reply has the flag. It is in no log entry and no row, so replicas of any release keep equal state.

**Cost.** One more row read for a replayed commit.

**Test.** `TestPutReturnsInheritedImmutability`.
