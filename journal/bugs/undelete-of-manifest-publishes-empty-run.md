# An undelete of a manifest's key published a run without files

Found by the tester of the command line, a model. After `rm runs/42 --recursive`, `undelete runs/42/manifest.json` succeeded.

**Cause.** The command treated a manifest like any other key.

**Fix.** It calls `UndeleteWithRunCheck`, which refuses unless every listed file is current. The command exits with 4 and prints the recursive one.
`Undelete` in Go, S3 requests and the delete of a marker by its version ID still disregard runs.

**Safety.** The call is a [committer](../../docs/internals/formats/manifest.md#commit-and-removal): it opens the intent, renews each file, and commits on that intent.
The write names the version that was read. A write ID with a recorded outcome skips the check, since its repetition changes nothing.

**Cost.** An undelete of a `manifest.json` needs a read grant, and a lookup and a renewal per file. A refusal leaves its intent to time out, which delays
expiry below the prefix. A lone copy of a manifest is restored with `get --version-id` and `put`.

**Test.** `TestUndeleteRefusesManifestWithoutItsFiles` fails without the fix. `TestUndeleteWithRunCheckRacesWithRemoval` covers the race.

**Regression: a repeated write ID changed its result.** Found by the tester of the client, a model. A local refusal was not recorded, so a repetition could
commit, and the repetition of a recorded failure could name another version, which is a conflict. Now a refusal is recorded by an undelete of a version ID that
no object has, which cannot commit, and a recorded failure is returned without a write. The cost: reusing a failed ID with other arguments returns that failure
instead of `ErrWriteIDConflict`. `TestUndeleteWithRunCheckRepeatsFirstResultOfWriteID` fails without the fix.

**Regression: a copied manifest needed a read grant on the manifests above it.** Found by the same tester. An enclosing run can only exempt a copy from the
check, so one that the caller may not read is now skipped. `TestUndeleteWithRunCheckNeedsNoGrantOnEnclosingManifest` fails without the fix.
