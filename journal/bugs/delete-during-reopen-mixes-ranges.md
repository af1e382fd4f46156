# A delete during an opening request let a reader mix two contents

Found by a tester of recorded histories, a model. A reader had a session on content A. Its next open returned B, the key was deleted during that
request, and A was stored again. The next range came from A, in more than 100 downloads in 25 s, without any fault.

**Cause.** A reopen moves the session with a second lookup. The leader skipped the session of every failed lookup, and the client took `NOT_FOUND`
for success. Listings reopen in the same way.

**Fix.** The leader applies and replicates `opened_object` also if the key is absent, and only then answers `NOT_FOUND`.

**Safety.** The session is built from `opened_object` alone, so a majority holds the same session as if the delete had come just after the lookup.
The row served only to skip the query of a majority, and to exclude a lost session. Without a row the query is always sent, and any possible loss counts.
Rows are read and confirmed as before. Below revision 3 a listing sends no `opened_object`, and keeps the gap.

**Cost.** Up to two round trips among the replicas for such an open.

**Tests.** `TestDeleteDuringOpenDoesNotSkipReopen`. The tester's script gave 4,387 whole downloads and no mixed one.
