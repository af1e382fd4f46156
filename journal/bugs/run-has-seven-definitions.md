# Watch, the mount, the mirror and undelete disagreed on what a run is

Found by a tester (a model), with real processes.

**Cause.** Seven places inferred whether a `manifest.json` describes a run, from its content type, its immutability, version numbers or a timeout.
`publish --in-place` and the mirror had voided those inferences, and a slow or refused request counted as "no run".

**Fix.** `ClassifyManifest` and `MatchFile` in `internal/client/runs` decide from the stored state. Each has an undecided result, which waits or fails.
What a committer has verified is recorded with the object, from revision 5.

| Symptom | Fix | Test |
|---|---|---|
| The mount served another run's multipart file, whose version number was the listed one by chance | `MatchFile` uses no version number | `TestListedVersionNumberProvesNoContent` |
| It served a version that its own check had rejected | The cache holds the checksum that was read, not a verdict | `TestRejectedVersionIsNotServed` |
| A complete copy lacked its links and modes while its check took over 2 s | Calls inside the copy wait for the check | `TestCheckOfACopyDelaysOnlyTheCallsInsideIt` |
| `ls` of their parent downloaded all copies | The directory of a copy belongs to no run, so it needs no class | The same |
| `open` and `ls` downloaded the files of a restored or confirmed run | A renewal records `content_checksum`, and marks a confirmed copy | `TestOpenReadsNoMultipartFileThatACommitterHasVerified` |
| A change of metadata hid a run | The identical replacement of an immutable manifest inherits its mark and its type | `TestChangeOfMetadataKeepsTheRun` |
| Listings were partial during `publish --in-place`, and during a `publish` that found its files uploaded | Its objects have `awaits_manifest` until the commit | `TestObjectsStayVisibleDuringAPublishInPlace`, `TestCallThatOverlapsTheCommitInPlaceFindsTheObjects` |
| A listing omitted the links of a nested run that the enclosing one lists | A listed manifest is looked up too | `TestNestedRunKeepsItsEntriesInsideARunThatListsIt` |
| A grant inside a run showed an empty directory | The call fails, unless the servers confirm that no manifest is above it | `TestFileOfARunOutsideTheGrantIsAnErrorAndNoAbsence` |
| `undelete` took a saved manifest with a content type for a nested run | It uses the origin | `TestUndeleteRestoresRunInPlaceWithASavedManifest` |
| `watch --runs` reported a mutable, incomplete copy from before v0.5.0 | Version numbers count only for an immutable manifest | `TestWatchOfRunsReportsRunsFromBeforeTheUpgrade` |

`TestClassWatchMountAndUndeleteAgreeWithAModel` draws histories of nested prefixes, and compares the class, a new watch and a new mount with a model after each step.
It has no mirror and no recovery.

## Safety argument

The shard applies all of this only from revision 5, and reads only its own rows. No condition, deletion or reclamation depends on the new fields.

- **`content_checksum`** is set by the renewal of one version, whose bytes never change. The sender has read them, and is trusted like the writer of any checksum.
  An undelete copies it with the content. A commit cannot set it, and inherits it only from an immutable version whose checksum is equal or whose bytes the writer has compared.
  A differing value proves nothing, so a false one cannot hide a file.
- **`is_run_commit`** still means that all files were stored while the manifest was current. A confirmation renews the files and then the manifest, as it did before.
  Only identical bytes replace an immutable manifest, so its successor describes the same run. `inherits_manifest_type` only makes it a candidate whose files are checked.
- **`awaits_manifest`** is set only on a version that was mutable, and so visible already. No upload of a publish has it. The command that clears it leaves `renewal_index`, so it neither
  protects a file nor fails a removal. A listing that has omitted a name looks up the enclosing manifests again, since the flag is cleared only after the commit.
- **A run that v0.5.0 has published in place** has no recorded checksums. Its file is accepted unread only if the manifest is marked, and lists both the log index and the millisecond of that version's commit.
- **`detects_absent_manifest`** is a linearizable lookup. It tells a key with a read grant below a directory whether that has a manifest, which a create grant could already learn.

## Cost

- A publish to an empty prefix and a watch send no further request, with any number of clients and shards. A publish of existing mutable objects sends one more batch to each shard for each window of files.
- The row of a verified multipart file grows by 19 bytes.
- A mount repeats the lookups of the enclosing manifests for an absent name, and after a listing that has omitted one.
- The first call inside a copy waits until each mount has read its multipart files. `publish --in-place` ends that.
- A run of v0.2.0, whose manifest is mutable, counts as a copy. If it has lost a file, a watch warns and waits, and a mount shows plain files.
- If `publish --in-place` is killed just after its commit and not repeated, a later removal shows its remaining files as plain objects.

## Rejected

| Option | Obstacle |
|---|---|
| List the checksum of the parts in the manifest | A copy has other parts than its manifest's source. |
| Recognize a rewritten manifest by `first_version_unix_ms` | A key inherits that from its recent removal, so a republished file has it too. |
| Treat a copy without the content type as a run | The files of an unfinished publish could form one, and existing triggers would start for more prefixes. |
| Show a copy as a run once the sizes agree | A watch and a mount would disagree again. |
| Show every object that a renewal has made immutable | A removal would then show a part of the run. |

**Review.** A model that had not written the change checked the argument against the code, and ran publishes, copies, changes of metadata and undeletes under mounts of both releases, also with a metadata server of v0.5.0. It found [an undelete without an intent](undelete-of-untyped-manifest-has-no-intent.md). A change of metadata that drops the type now also repeats a trigger, as one that keeps it always did; the manual says so.
