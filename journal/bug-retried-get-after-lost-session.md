# A retried GET mixed two versions after a lost session

Found by a tester of recorded histories, a model. boto3's GET of 4 MB was cut, all metadata servers restarted, and a shorter version was stored
before the retry. `download_file` succeeded, with the new version and the old tail.

**Cause.** A whole GET [continued](bug-retried-get-mixes-versions.md) only if the stored session had a large size. Without one it opened the key,
and opens do not check for a loss.

**Fix.** Such a GET is refused if a lost session may have held other content. That alone would refuse `aws s3 sync` of small overwritten objects
for an hour, since their listing started no session. So a listing by `aws s3` now also opens the small keys that were overwritten within the hour.

**Safety.** The first GET was answered after a majority held its session. The retry asks a majority, so it finds that session or a time of loss,
and [the rule for continuations](bug-range-guard-lost-pairs.md) applies. The check precedes `needs_reopen`, whose second lookup has no `reopen_limit`.
A listing by `aws s3` reopened keys before too. Rows are read and confirmed as before.

**Cost.** A field in the listing request, and more low-priority sessions. Within an hour of a possible loss, `aws s3` gets a needless 412 for a small object that
changes between its listing and its GET. Both tools get one if an overwritten key's session is lost before the first GET. Repeating the command succeeds.
A program that gives boto3's transfer manager the size, and so sends no HEAD, is refused like any unknown reader.

**Tests.** `TestRepeatedGetIsRefusedAfterLostSession`, `TestWholeGetAfterListingIsServedDespiteLostSessions`.
