# A retried GET mixed two versions after a lost session

Found by a tester of recorded histories, a model. boto3's GET of 4 MB was cut, all metadata servers restarted, and a shorter version was stored
before the retry. `download_file` succeeded, with the new version and the old tail.

**Cause.** A whole GET [continued](bug-retried-get-mixes-versions.md) only if the stored session had a large size. Without one it opened the key,
and opens do not check for a loss.

**Fix.** Such a GET of an object above 256 KiB is refused if a lost session may have held other content. A listing by `aws s3` now also opens the
small keys that were overwritten within the hour, so that the first GET is served if they have grown since.

A first fix refused objects of any size. A tester of the range guard, a model, found that a large listing then failed 129 of 150 downloads of
`aws s3 sync`, by evicting their low-priority sessions. The exemption leaves a gap: no row records the size of a replaced version, so the retry
still receives a small version that has replaced a large one.

**Safety.** The first GET was answered after a majority held its session. The retry asks a majority, so it finds that session or a time of loss,
and [the rule for continuations](bug-range-guard-lost-pairs.md) applies. The check precedes `needs_reopen`, whose second lookup has no `reopen_limit`.
A listing by `aws s3` reopened keys before too. Rows are read and confirmed as before.

**Cost.** A field in the listing request, and more low-priority sessions. Within an hour of a possible loss, `aws s3` gets a needless 412 for an older small object that
becomes large between its listing and its GET. Both tools get one if a large overwritten key's session is lost before the first GET. Repeating the command succeeds.
A program that gives boto3's transfer manager the size, and so sends no HEAD, is refused like any unknown reader.

**Tests.** `TestRepeatedGetIsRefusedAfterLostSession`, `TestWholeGetAfterListingIsServedDespiteLostSessions`,
`TestWholeGetOfSmallObjectIsServedAfterLostSession`, and for the gap `TestKnownIssueRepeatedGetReturnsSmallVersionAfterLostSession`.
