# A retried GET mixed two versions after a lost session

Found by a tester of recorded histories, a model. boto3's GET of 4 MB was cut, all metadata servers restarted, and a shorter version was stored
before the retry. `download_file` succeeded, with the new version and the old tail.

**Cause.** A whole GET [continued](retried-get-mixes-versions.md) only if the stored session had a large size. Without one it opened the key,
and opens do not check for a loss.

**Fix.** Such a GET of an object above 256 KiB is refused if a lost session may have held other content. A listing by `aws s3` now also opens the
small keys that were overwritten within the hour, so that the first GET is served if they have grown since.

A first fix refused objects of any size. A tester of the range guard, a model, found that a large listing then failed 129 of 150 downloads of
`aws s3 sync`, by evicting their low-priority sessions. The exemption let the retry receive a small version that had replaced a large one.

**Second fix.** The row records that change in `shrunk_unix_ms`. The GET is refused if the change follows the latest loss, since no lost session can then hold the small
version. That only adds refusals, and the field depends only on the log, from revision 3.

**Gap.** It missed the cases in which sessions are lost after the change, [a delete precedes the small version](lost-session-misses-recreated-key.md), or a recovery has lost the large version. The retry then looks like the first GET of a reader that has opened the small one.
Refusing regardless of that order was built and run: `aws s3 sync` failed 20 of 20 files that had shrunk before it started, both after a restart and after evictions at its
first GET. It fails none with the second fix. See also [sessions on disk](listing-hides-lost-session.md#sessions-on-disk).

**Third fix.** A key that has shrunk within the hour counts as large, whatever the order, and so does every key after a recovery. Its sessions have a high priority, so opens of small objects no longer evict them.
A restart of several servers between a listing and its GET still fails that download, as for a large key. Repeating the command succeeds.

**Safety.** The first GET was answered after a majority held its session. The retry asks a majority, so it finds that session or a time of loss,
and [the rule for continuations](range-guard-lost-pairs.md) applies. The check precedes `needs_reopen`, whose second lookup has no `reopen_limit`.
A listing by `aws s3` reopened keys before too. Rows are read and confirmed as before.

**Cost.** A field in the listing request, and more low-priority sessions. Within an hour of a possible loss, `aws s3` gets a needless 412 for an older small object that
becomes large between its listing and its GET. Both tools get one if a large overwritten key's session is lost before the first GET. Repeating the command succeeds.
A program that gives boto3's transfer manager the size, and so sends no HEAD, is refused like any unknown reader.

**Tests.** `TestRepeatedGetIsRefusedAfterLostSession`, `TestWholeGetAfterListingIsServedDespiteLostSessions`,
`TestWholeGetOfSmallObjectIsServedAfterLostSession`, `TestRepeatedGetOfShrunkObjectIsRefusedAfterLostSession`, `TestRepeatedGetIsRefusedIfSessionIsLostAfterObjectShrank`, `TestRepeatedGetIsRefusedIfRecoveryRestoresSmallVersion`.
