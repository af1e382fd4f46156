# A watch that started during an outage exited, and wait reported a timeout that was never set

- **Found by** the tester of runs, a model.
- **Symptom:** `watch` exited with 6 after 30 s. `wait` exited with 1: "no version above 0 was seen within 0s".
- **Cause:** The start was bounded by one request timeout, and `wait` took that timeout for its own.
- **Fix:** The command repeats the start, and logs warnings. A new watch with `--skip-existing` still exits with 6, since another
  try would move its start. `wait` reports a timeout only if its own has passed.
- **Cost:** A watch with a wrong server address warns every 30 s instead of exiting.
- **Test:** `TestWatchAndWaitStartDuringAnOutage`.
