# `rm PREFIX` did not report the delete marker that it added

Found by the tester of the command line, a model. In a bucket that retains versions, the command said only "nothing was deleted".

**Cause.** The command deletes the key, and looks for keys below it only if it was absent. Each delete adds a marker.

**Fix.** The error names the marker and its version ID. A listing before the delete would make every `rm` wait for all shards.

**Cost.** None.

**Test.** `TestRemoveOfPrefixReportsItsDeleteMarker` fails without the fix.
