# `undelete --version-id` refused a run if the later one held a copy of a manifest

Found by the tester of the command line, a model. The command exited with 3, and named a key that never existed.

**Cause.** Only the enclosing runs that were being restored could identify [a copy](bug-undelete-refuses-run-with-copied-manifest.md).
The selected run did not list it, so it was taken for a nested run without its files.

**Fix.** If no enclosing run lists a manifest without the content type, the other versions of their manifests decide by the same rule.

**Safety.** A manifest that `publish` has committed has the content type, and is never affected. Nor is one that a restored run lists, or that contradicts the
selected run. Any other is an ordinary file only if a run was published with those bytes at that key, and without all that they list. The fences are unchanged.

**Cost.** If there is such a manifest, each version of the enclosing manifests is read once.

**Limits.** The copy still counts as an incomplete run if no readable manifest within the prefix lists it, as after a failed `publish`.

**Rejected, without a trial.** Taking a manifest for a copy if none of its keys has a history would restore a copied run whose files have all expired.

**Test.** `TestUndeletePrefixRestoresSelectedRunBesideCopiedManifestOfLaterRun` fails without the fix.
