# `confirm-recovery` downloaded every multipart file of every run

- **Found by** a tester of recovery, a model. With 128 MiB of such files, the command transferred 134 MiB.
- **Cause.** [Its check](recovery-procedure-leaves-manifest.md) shared the comparison of content with `recover`.
- **Fix.** `ListIncompleteRuns` compares multipart files by size.
- **Safety argument.** The check changes nothing. `recover` still compares the content, and unreadable stripes still prevent the confirmation.
- **Cost.** The confirmation accepts other multipart content of the same size, if it was written after the recovery or `--skip-run-check` was passed.
- **Test.** `TestListIncompleteRunsDoesNotReadMultipartFiles` fails without the fix.
