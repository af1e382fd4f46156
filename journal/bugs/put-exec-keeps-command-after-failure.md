# put --exec left its command running after the put had failed

- **Found by** the tester of runs, a model.
- **Symptom:** Staging failed after 10 s, and `put` exited only when the silent command ended, after 45 s.
- **Cause:** The pipeline was blocked in a read, which only the caller's context interrupted.
- **Fix:** The pipeline's own context interrupts the read of a command's output.
- **Cost:** None.
- **Test:** `TestPutCommandEndsWhileTheCommandIsSilent` in `test/process`.
