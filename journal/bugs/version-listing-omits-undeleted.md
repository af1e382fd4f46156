# A paged listing omitted a version that was undeleted between two pages

- **Found by** the tester of recorded histories, a model.
- **Symptom.** Six versions existed throughout a listing, which showed five.
- **Cause.** A listing descends by sequence. An undelete gives the version a new sequence at the head, which the listing has passed.
- **Fix.** The position within a key is now a cursor: the lowest sequence reached, the highest one examined, and whether the null version was listed.
  After it has fetched a further page of a key, the client reads the entries above that highest sequence, and adds those that it may have skipped.
  The cursor is `VersionPage.Cursor` and `NextVersionIdMarker`. The servers do not change.
- **Safety.** A version ID is the first sequence of its version, and sequences only grow. So a version that was moved before the listing reached it has an ID below the
  position at which the page began. The head is read after the page, so the version is in one of the two. If the head takes several requests, it is read again.
  The null version has no such ID, so the cursor records whether it was listed.
- **Rejected.** Restarting the key repeats its whole history. Refusing the page fails tools that undelete while they list.
- **Cost.** One more request to one shard for each page after the first. The moved version comes out of order, and twice if it was listed after an earlier undelete.
  A listing that continues from a `VersionId` or from `StartAfterSequence` has no cursor, and can still omit it.
  So can one through S3 while a gateway of v0.3.0 is up, which would refuse the cursor.
- **Tests.** `TestVersionListingShowsEachVersionOnceDuringUndeletes`, `TestVersionListingShowsVersionUndeletedBetweenPages`.
