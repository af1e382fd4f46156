# A watch that started in an outage outlived its reader

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** `watch | READER` ran until the outage ended.
- **Cause:** The retries of the start did not check the pipe.
- **Fix:** A broken pipe cancels the start.
- **Cost:** None.
- **Test:** `TestWatchEndsWithItsReaderDuringItsStart`.
