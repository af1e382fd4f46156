# A watch ignored SIGTERM while its pipe was full, and then repeated lines

- **Found by** the tester of runs, a model.
- **Symptom:** It still ran 10 s after the signal, died of SIGPIPE, and repeated lines that had been read.
- **Cause:** It blocked in `write`, and a cursor covered only whole batches.
- **Fix:** On Linux it polls the output before each line. After a signal it saves the positions from before the batch, with the
  versions that it has printed (`SavePartialCursor`). A resumed watch omits those.
- **Cost:** The optional cursor field `reported_versions`, and two `poll` calls for each line. A line above 4,096 bytes can still
  block, as can any line on another system.
- **Test:** `TestWatchStopsAtASignalWhileItsPipeIsFull` in `test/process`, `TestPartialCursorCoversOnlyTheProcessedObjects`.
