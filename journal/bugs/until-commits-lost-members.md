# `publish --until` committed staged files that had been lost

Found by a tester (a model). Three of eight storage servers lost their disks before the marker. The command exited with 0, and 40% of the files were unreadable.
A second tester aborted the run upload before the marker. The surviving files became visible during the upload of the others, and a change then blocked a write-once prefix.

**Cause.** Only the staging checked a member's disks, possibly days earlier, and only a renewal revealed an abort.

**Fix.** A shard lists a member without its content if one of its stripes has fewer than k fragments on readable disks. Just before the first commit, the publisher asks each shard for its run upload's ID,
and for the members if the map has an unreadable disk. After a loss, it stages those files again while none is visible.

**Safety.** The listing changes no state, and only makes a client upload more. The commit is as before.

**Limit.** A loss that the map does not show, such as single fragments on more than m live disks, is found only by the scrubber. A leader of v0.5.0 lists every member with its content.

**Cost.** One refresh of the map, and one request to each metadata server, for each staged publish: 3,000 of each for 3,000 clients, and no log entry. With an unreadable disk, the shards also read each member's row and stripe.
An outage beyond the coding's tolerance at that moment has the affected files uploaded again.

**Test.** `TestPublishUntilUploadsLostMembersAgain`, `TestPublishUntilShowsNoFileBeforeItHasReplacedAbortedMembers`.

**Review.** A model that had not written the change read the argument against the code, and found it correct, also for a client of v0.5.0. The completion of a multipart upload got [such a check](completion-accepts-lost-part.md) later.
