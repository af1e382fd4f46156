# DeleteObjects of two versions needed a read grant

A tester (a model) sent DeleteObjects with only a write grant. It got 403 for the whole request, although 20 other versions were deleted.

**Cause.** To delete a key's newest entry last, the gateway lists that key's versions. It did so as the client.

**Fix.** It lists as a node, after it has checked the client's write grant on that key. The result decides only the order of the deletes.

**Test.** `TestDeleteObjectsOfSeveralVersionsNeedsNoReadGrant`.

**Review.** A model that had not written the change read it, and found no defect.
A second one mixed versions and a delete marker with keys outside the grant, on real processes. Only those keys got `AccessDenied`, and they kept their versions.
