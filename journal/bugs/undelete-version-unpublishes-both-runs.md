# `undelete --recursive --version-id` left neither run published

Found by the tester of the run fence, a model. The command deleted the later manifest, and then refused a file that another current manifest lists.
It also restored a nested manifest above other bytes.

**Cause.** The dry run that precedes the delete skipped the guard of replacements. A nested manifest that the run lists was restored unchecked.

**Fix.** A dry run applies the same guard, with lookups in place of fences, so the refusal comes before the first write. A nested manifest of an
incomplete run is restored only with its files.

**Cost.** A dry run looks up each directory above a replaced key, and needs revision 3 as the real run does. The user must first delete a
conflicting nested manifest of the later run.

**Tests.** `TestUndeletePrefixRefusesBeforeDeletingLaterManifest` and `TestUndeletePrefixRestoresNoNestedManifestWithoutItsFiles`.
