# A purge of versions made deleted runs current

Found by the tester of S3 versioning, a model. One DeleteObjects named every version and marker of deleted runs, and `watch --runs` reported some of them.

**Cause.** The entries of a key were deleted concurrently. If the marker went first, the manifest became current.

**Fix.** Only the delete of a key's newest entry makes another current. The gateway looks that entry up, and deletes it after all other targets.
A purge that spans several requests must still leave the markers for last, as on Amazon S3.

**Cost.** One lookup for each key of which a request names several versions, and a second round of deletes.

**Test.** `TestPurgeOfDeletedKeyMakesNoVersionCurrent`.
