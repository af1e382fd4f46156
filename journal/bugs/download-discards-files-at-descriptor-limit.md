# At a low descriptor limit, a download failed at its end and deleted its files

- **Found by** the tester of runs, a model.
- **Symptom:** With a limit of 64, a run of 6,000 directories ended with exit code 1, "too many open files".
- **Cause:** It synced 64 directories at a time, whatever the limit, and took `EMFILE` for permanent.
- **Fix:** It syncs one directory for each 32 descriptors of the limit. `EMFILE` and `ENFILE` of a local file are
  `ErrUnavailable`, which keeps the staging directory.
- **Cost:** Fewer concurrent syncs below a limit of 2,048.
- **Test:** `TestOpenDirectoriesAreBoundedByTheDescriptorLimit`.
