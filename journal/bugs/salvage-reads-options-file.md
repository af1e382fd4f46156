# A salvage never finished if the `OPTIONS` file was unreadable too

Found by the tester of recorded histories, a model. With bad sectors in a table and in that file, the metadata server exited at every start.

**Cause.** Only the ordinary open removed the files that Pebble writes again and that can only make it fail.

**Fix.** The salvage removes them from its source too. They hold no rows, so that costs nothing.

**Test.** `TestSalvageIgnoresDamagedOptionsFile`.
