# watch --runs skipped a run from before the upgrade that had lost a file

Found before its release by the tester of runs, a model, with real processes and a rolling upgrade from v0.4.0.

**Symptom.** A run was published before revision 4, and one of its files was then deleted by name. The new watcher never reported it, and gave no warning.
It also skipped every such run if its key could read only the manifests. The watcher of v0.4.0 reported both on the same cluster, as its documentation promises.

**Cause.** [The mark of a published manifest](watch-trusts-version-numbers.md) was a plain boolean, so a manifest from before revision 4 looked like a copy.

**Fix.** From revision 4 the shard writes the field for every key named like a manifest, as true or false. Without the field, the watcher applies the rule
of v0.4.0 first: one file among the first 100 with its listed version suffices for an immutable manifest, and eight for a mutable one. An immutable
manifest that stays pending for a missing file causes one warning, so a run that has lost all of those files is not skipped silently either.

| Option | Result |
|---|---|
| Compare versions for every unmarked manifest | New copies would be reported early again. A mutant shows that. |
| Mark the old manifests during the upgrade | Not built. It needs the same inference, a scan of every shard, and does nothing for a client that is upgraded first. |
| Distinguish false from absent | Chosen. It costs 3 bytes per copied manifest. |

**Safety.** A version that becomes current from revision 4 on always has the field, so version numbers never count for it. For an earlier one, the
watcher reports only what v0.4.0 did. That includes an incomplete copy whose versions match by chance, which remains a known issue.

**Cost.** An earlier run takes a read of its manifest's start and usually one lookup, instead of a listing. These are seconds until a new watch has printed
100 runs of 2,000 files from a v0.4.0 cluster, in three alternating runs on a loaded machine:

| v0.4.0 | Before the fix | After |
|---|---|---|
| 0.48, 0.20, 0.25 | 3.11, 2.23, 2.44 | 0.31, 0.38, 0.16 |

**Tests.** `TestWatchOfRunsReportsRunsFromBeforeTheUpgrade` and `TestWatchOfRunsWarnsOfAnImmutableManifestWithoutFiles` fail without the fix.

**Narrowed.** One chance match among 100 files made an immutable copy a run, although the other 99 versions contradicted it. The matches must now also outnumber the stored files with other versions.
The sample ends at a lead of eight, so an earlier run takes eight lookups instead of one. A published run is now checked like a copy if half of its sample has been restored or rewritten; it stays pending, with a warning if it is immutable, only if it has also lost a file.
`TestWatchOfRunsReportsNoEarlierCopyWhoseVersionsOftenDiffer` shows the change. What remains has the same stored state as a published run that has lost a file.

Since [the classes of manifests](run-has-seven-definitions.md), version numbers count only for an immutable manifest, which no S3 tool writes.

**Review.** A model that had not written the change agrees that the listed versions leave no fix. For a watcher that may not read the files, the servers could make that comparison. That was not tried.
