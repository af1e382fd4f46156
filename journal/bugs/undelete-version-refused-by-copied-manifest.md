# `undelete --version-id` refuses a run if the later one holds a copy of a manifest

Found by the tester of the command line, a model. The command exited with 3, and named a key that never existed.

**Cause.** Only the enclosing runs that were being restored could identify [a copy](undelete-refuses-run-with-copied-manifest.md).
The selected run did not list it, so it was taken for a nested run without its files.

**Tried and undone (186a38d2).** If no enclosing run listed a manifest without the content type, the other versions of their manifests decided by the same rule.
The tester of that fix, a model, let an S3 client copy a complete run to where an earlier run had held only its manifest. `undelete` took that run for ordinary files,
and exited with 0 after restoring it with a missing or a wrong file. That is worse than the refusal.

**Not tried.** Considering only the enclosing versions that were retired after the nested manifest was written.

**Rejected, without a trial.** Taking a manifest for a copy if none of its keys has a history would restore a copied run whose files have all expired.

**Fix.** With `--version-id`, a nested manifest that is current, has no content type and is no file of the selected run stays a run, but its
files without any version are no problem. The command does not make that manifest current, so unlike the first attempt it publishes nothing incomplete.

**Limits.** A deleted copy stays deleted, and the command names it and exits with 3 after it has restored the selected run.
A current copy still causes the refusal if one of its keys has only versions with other content.

**Test.** `TestCopiedManifestOfLaterRunDoesNotBlockUndelete` fails without the fix.
