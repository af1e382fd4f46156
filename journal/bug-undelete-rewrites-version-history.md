# An undelete changes the result of point-in-time reads (open)

Found by the tester of S3 versioning, a model. After put A, put B, delete and `undelete`, `rclone --s3-version-at` and `mc --rewind` return A for a
time at which B was current.

**Cause.** An undelete moves the version, with its ID, to the head of the history and gives it a new time. S3 shows one time for each ID.

**Tried.** The undelete left a copy with a new ID at the old position. The tester's script passed, but five tests of version listings failed, since
the history gains an entry. `rm --version-id` would also no longer remove that content for good, and an undelete would no longer reduce the retained
bytes. Giving the new ID to the current version instead breaks the released promise that a content's ID never changes. Keeping the old time
hides the key from reads of the present, and lets expiry delete it again.

**State.** Not fixed. The documentation names the effect, and an S3 copy of the version restores it without that effect.
