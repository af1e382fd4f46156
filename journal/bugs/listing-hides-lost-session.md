# A listing hid a lost read session

Found by a tester of recorded histories, a model. A reader opens a key, all metadata servers restart, and the key is overwritten. If the reader lists
the key before its next range, that range gets 206 from the new content. Without the listing, or without the restart, it gets 412.

**Cause.** A listing starts a session without the check for a loss, and the continuation trusts that session.

After the loss, this reader sends the same requests to the same state as a new one that starts with a listing, as pyarrow's datasets do.
So the servers can only refuse both or serve both.

| Option | Verdict |
|---|---|
| The listing starts an ambiguous session if a lost one may have held other content | Tried. The tester's script passed. But new pyarrow processes failed 4 of 4 times to read a dataset of 20 files that was rewritten after a restart, each at another file; they succeed 4 of 4 times without it. Evictions count as losses too, so a busy cluster would do that without a fault |
| The listing starts no session then | Not tried: the same readers would be refused for an hour |
| Sessions on disk, without evictions | Tried as a prototype; see below |

**Fix.** The first option, with [one exception for scans](dataset-scan-refused-after-overwrite.md#what-remains-of-the-rule). If a lost session may have held other content, the listing marks the new one.
A range in the middle is then refused, and a range at the start or the footer is served. For the same reason, an open of such a key is deferred like a reopen: an abandoned one starts no session, and s3fs-fuse waits for its kernel.

**Safety.** A listing of a recently overwritten key asks a majority for the session and the time of a loss, so [the rule for continuations](range-guard-lost-pairs.md) applies to it. The mark and the deferral only add refusals and delays.

**Cost.** For keys that were overwritten within the hour, and whose session may be lost: rclone's first attempt with only a listing gets 412, an open takes a second lookup, and one of s3fs-fuse 1.1 s.

**Tests.** `TestListingDoesNotHideLostSession`, `TestListingDoesNotHideVersionLostByRecovery`, `TestOpenAfterLostSessionIsDeferredLikeReopen`.

## Sessions on disk

In a prototype, each replica synced sessions to a second Pebble database before it acknowledged them, read that for queries, and reported no loss.
It passed this scenario and `s3/lost_session_misses_recreated_key`. It was dropped:

- With one holder of a session down, and the other restarted with an old copy of that database, a range got 206 after a plain overwrite.
  A server cannot tell that its disk is old, so it must still report a loss until it has heard from every other replica. The issue would remain for that time, and after a recovery.
- Reads used metadata space: 130 MiB for 2,000 listings of 1,000 keys. Reads must continue on full disks, so sessions would be lost there too.

A complete version would make losses much rarer. It also needs expiry, fetches from disk, and the handling of damaged and hung files, none of which was built.
Throughput was not measured.
