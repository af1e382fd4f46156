# A listing from a deleted version's ID omitted versions

Found by the tester of S3 versioning, a model. ListObjectVersions continued from the ID of a version that had been undeleted and then deleted, and skipped the rest of the key.

**Cause.** The gateway took an absent ID for a position. An undelete moves a version to a later one.

**Fix.** The delete records the ID on the next older entry, which passes it on when it leaves. The gateway continues there. An entry holds a range
of IDs, so after several such deletes a listing may repeat entries, but omits none. Restarting at the newest entry was rejected: a tool that keeps
the newest versions would count them twice, and delete them. While a gateway of v0.3.0 serves, a number may be a position, and is taken as before.

**Cost.** Two fields of a version's row and of a listing, from revision 3. A listing from an absent ID reads the key's newer entries.

**Test.** `TestVersionListingContinuesAtDeletedID`.
