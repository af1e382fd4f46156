# Verify did not compare a file whose modification time is the zero time

- **Found by** the tester of runs, a model.
- **Symptom:** A file with other content and the time 0001-01-01T00:00:00Z was "verified".
- **Cause:** That time also stood for "not scanned".
- **Fix:** `State.IsZero` tests the time of the observation, which no file controls.
- **Cost:** None.
- **Test:** `TestVerifyComparesAFileWithTheZeroTime`.
