# A watch lost lines at a power failure

- **Found by** the tester of runs, a model.
- **Symptom:** After `watch --cursor-file c >> queue` and a power loss, 0 of 5 runs were in the output, and the resumed watch did
  not repeat them.
- **Cause:** The cursor was synced, and the output was not.
- **Fix:** If the output is a regular file and there is a cursor file, the command syncs the new lines before it saves the cursor.
  At its start it ends a partial last line of that file, which would otherwise absorb the first repeated one.
- **Cost:** One more sync for each batch.
- **Test:** `TestWatchCursorCoversOnlyDurableLines`, `TestWatchAppendsAfterAPartialLineOnANewLine`.
