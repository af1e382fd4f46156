# `undelete --dry-run --version-id` succeeded where the command exits with 4

Reported by a tester, a model. An enclosing run listed the selected version of a nested manifest, and another version was current.

**Cause.** The dry run checked a replacement of the current manifest, which the enclosing run permits. The command deletes it, which that run forbids.

**Fix.** The dry run checks the delete. The command is unchanged.

**Cost.** None.

**Test.** `TestUndeleteDryRunRefusesToDeleteManifestThatEnclosingRunLists` fails without the fix.
