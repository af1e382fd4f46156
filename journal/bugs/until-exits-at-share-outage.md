# `publish --until` exited if its share failed after the marker

Found by a tester (a model). A FUSE daemon was restarted during the last read, and the command exited with 1.

**Cause.** After the marker, only a missing entry was retried.

**Fix.** Every failed system call is retried, unless it lacks permission or its path is too long or loops. A search that fails does not count as a removed marker.

**Test.** `TestPublishUntilOutlastsAnOutageOfItsSourceAfterTheMarker`.

A reviewer (a model) also left the share unmounted for 25 s after the marker, and rewrote a file meanwhile. The run equalled the directory.
