# With --follow-links, a run lacked a file whose target was inaccessible

- **Found by** the tester of runs, a model.
- **Symptom:** `publish` and `verify` exited with 0, and the run had a link in place of the file.
- **Cause:** Every error of `stat` counted as "not a regular file".
- **Fix:** Only `ENOENT`, `ENOTDIR` and `ELOOP` mean a dangling link. Any other error is a problem of that entry.
- **Cost:** None.
- **Test:** `TestPublishRefusesALinkThatItCannotFollow`.
