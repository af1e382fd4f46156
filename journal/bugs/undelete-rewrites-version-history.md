# An undelete changes the result of point-in-time reads (open)

Found by the tester of S3 versioning, a model. After put A, put B, delete and `undelete`, `rclone --s3-version-at` and `mc --rewind` return A for a
time at which B was current.

**Cause.** An undelete moves the version, with its ID, to the head of the history and gives it a new time. S3 shows one time for each ID.

**Tried.** The undelete left a copy with a new ID at the old position. The tester's script passed, but five tests of version listings failed, since
the history gains an entry. `rm --version-id` would also no longer remove that content for good, and an undelete would no longer reduce the retained
bytes. Giving the new ID to the current version instead breaks the released promise that a content's ID never changes. Keeping the old time
hides the key from reads of the present, and lets expiry delete it again.

**Tried again.** The copy got the undelete's log index with bit 62 set as its ID, so that it collides with no sequence that a listing uses as a
position. Six tests of listings and expiry fail, and so does the tester's script of [a fixed bug](version-listing-omits-undeleted.md), which
requires that an undelete keeps the set of version IDs. Content that was deleted permanently by its ID also came back from the copy.

No listing can keep that set and also answer such reads. The tools choose the newest entry up to a time, so a version that was current
during two periods needs two entries. One ID on both would let a tool that deletes noncurrent versions delete the current one. So a fix must change
what v0.3.0 means by an undelete: it would add a version, as an S3 copy does.

**State.** Not fixed. The documentation names the effect, and an S3 copy of the version restores it without that effect.
