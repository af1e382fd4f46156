# `publish --until` published the instrument's next run

Found by a tester (a model). The directory was renamed just after its marker, or while an upload failed, and the next run began at its path. The command exited with 0.

**Cause.** Nothing identified the directory before a search had seen the marker, and a failed upload discarded a marker that had been seen.

**Fix.** A monitor runs for the whole call, and keeps what it has seen. The call fails if the directory's inode number or birth time changes, if inotify shows a marker that was removed before other entries were created,
or, where directories have neither, if all files of one with two or more are gone at once.

**Rejected.** The last rule on every file system: it failed 7 publishers in 39 runs of an instrument that deletes files at random.

**Limit.** A run that ends without a marker, and whose directory is reused, is indistinguishable from one that changes.

**Cost.** On such a share, an instrument that deletes all its files and starts again now ends the command.

**Test.** `TestPublishUntilRefusesTheNextRun`, `TestPublishUntilRefusesAShareThatHasLostAllItsFiles`, `TestPublishUntilFollowsTheRenamingOfAllItsFiles`.

**Review.** A model that had not written the change renamed or recreated the directory, renamed its parent, changed a link to it and moved its content, also while the publisher was paused. All 14 commands exited with 1.
It agrees with the limit: any rule for it must fail a run that deletes its own files, as the rejected one did.
