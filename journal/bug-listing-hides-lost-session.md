# A listing hides a lost read session (open)

Found by a tester of recorded histories, a model. A reader opens a key, all metadata servers restart, and the key is overwritten. If the reader lists
the key before its next range, that range gets 206 from the new content. Without the listing, or without the restart, it gets 412.

**Cause.** A listing starts a session without the check for a loss, and the continuation trusts that session.

After the loss, this reader sends the same requests to the same state as a new one that starts with a listing, as pyarrow's datasets do.
So the servers can only refuse both or serve both.

| Option | Verdict |
|---|---|
| The listing starts an ambiguous session if a lost one may have held other content | Tried. The tester's script passed. But new pyarrow processes failed 4 of 4 times to read a dataset of 20 files that was rewritten after a restart, each at another file; they succeed 4 of 4 times without it. Evictions count as losses too, so a busy cluster would do that without a fault |
| The listing starts no session then | Not tried: the same readers would be refused for an hour |
| Sessions on disk, without evictions | Exact. Not built: it needs a synced write on a majority for each open |

**Tests.** The known issue `s3/listing_hides_lost_session`.
