# A publisher that stalled past its claim made both publishers fail

Found by a tester (a model). One publisher was paused for 20 s while a second one with other files waited. Both exited with 4, and the prefix held files of each.

**Cause.** The second one uploaded before it had compared the stored keys, and nothing stopped the first one when it continued.

**Fix.** Every publisher compares the stored keys before its first upload. With a run upload, the [commit record](../commit-records.md) admits one state.
Without one, a publisher that meets another's new object deletes its own uploads and tries again. The next try of the later one then finds none of either.

**Safety.** That delete names the version that this try has written, and requires that nobody has renewed it. Every other committer renews each file that it has not written,
so it either keeps the object, or finds the key absent and uploads it. The try itself has sent no manifest.

**Cost.** Only after such a race, the deleted files are uploaded again. A resumed publish compares before it uploads, instead of at the same time.
A publisher whose claim was taken renews its files.

**Different grants.** A reviewer (a model) has read this, and reproduced that both still failed if only one had a run upload: that one gave up before the other had deleted its uploads.
It now waits for that delete or for a manifest, and then tries again. The wait changes nothing stored. It ends after 15 s, which a conflict with a dead publisher's object now costs.
If the other one stalls again for that long, both fail, and the one with the run upload succeeds when it is repeated.

**Test.** `TestStalledPublisherAndItsSuccessorDoNotBothFail` stalls the first one before each request in turn. `TestIdleClaimPassesToAnotherSource` now requires that the earlier intent ends, from revision 5.

A second reviewer (a model) has read the wait. It found no defect.
