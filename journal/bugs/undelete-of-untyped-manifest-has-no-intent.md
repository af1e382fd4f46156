# `undelete` beside `rm --recursive` left a manifest without its files

Found by a reviewer (a model), with real processes, before the release.

**Symptom.** An S3 tool had copied a run without content types. In 4 of 150 races of the two commands, the undelete exited with 0, and the manifest was current with 1 to 13 of 20 files. v0.5.0 did that in none.

**Cause.** An intent marks its manifest as a committed run. To keep such a manifest [an ordinary file](run-has-seven-definitions.md), the undelete had stopped opening one, so no removal could fence its commit.
But `download`, `verify` and `rm --recursive` take it for a run.

**Fix.** The undelete opens the intent again. From revision 5, the shard marks an undeleted manifest only if its source has the mark or the content type.

**Safety.** The fence is that of v0.5.0. The new rule reads only the restored row, and only withholds a mark.

**Cost.** One entry for such a manifest. Below revision 5 it is still marked, as by v0.5.0.

**Test.** `TestUndeleteOfManifestWithoutContentTypeRacesWithRemoval` fails without either part.
