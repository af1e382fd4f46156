# `publish --until` published the instrument's next run

Found by a tester (a model). The directory was renamed just after its marker, or while an upload failed, and the next run began at its path. The command exited with 0.

**Cause.** Nothing identified the directory before a search had seen the marker, and a failed upload discarded a marker that had been seen.

**Fix.** A monitor runs for the whole call, and keeps what it has seen. The call fails if the directory's inode number or birth time changes, if inotify shows a marker that was removed before other entries were created,
or if all files of a directory with two or more are gone.

**Limit.** A run that overwrites the previous one file by file is indistinguishable from its changes, unless the marker was seen.

**Cost.** An instrument that deletes all its files and starts again now ends the command.

**Test.** `TestPublishUntilRefusesTheNextRun`, `TestPublishUntilRefusesADirectoryThatHasLostAllItsFiles`, `TestPublishUntilFollowsTheRenamingOfAllItsFiles`.
