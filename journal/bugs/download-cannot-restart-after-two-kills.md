# A download could not be repeated after two kills on different hosts

- **Found by** the tester of the fixes to the command line, a model.
- **Symptom:** Every repeat exited with 1, "is not empty".
- **Cause:** The recovery required exactly one staging directory.
- **Fix:** It locks and renames all of them, which fences the marker's writer. It reverses the moves only if the marker remains and no other
  staging directory has appeared, into a new one, since another writer may still fill its own. A refused download touches none.
- **Cost:** With several staging directories, the files that had not been moved are fetched again.
- **Test:** `TestInterruptedMovesAreReversedBesideAnotherAbandonedDirectory`.
