# watch --runs reported a copy whose files were missing or wrong

- **Symptom.** A copied manifest was reported early in three cases: some files had the listed version numbers by chance (eight, or one beside an
  immutable manifest); a multipart object had the listed size and other content; the watcher had no grant on a file.
- **Cause.** The watcher inferred from version numbers that `publish` had written the manifest. A version is an index in one shard's log, so equal numbers prove nothing.
- **Fix.** From revision 4, the shard sets `is_run_commit` on a version that becomes current under an [intent](../run-fence.md), and clears it otherwise.
  The watcher trusts that mark, and compares every file of any other manifest. Version numbers count only for a manifest [from before revision 4](watch-skips-earlier-runs.md).
- **Safety argument.** Only a committer of runs uses an intent, and it has written or renewed each file after opening it. The mark is a function of the log entry and the
  shard's revision, and no condition reads it. Without the mark, each file was current with the listed content at some time during the check.
- **Rejected.** Trusting an immutable manifest with the content type, as for the runs of v0.4.0: `publish` also makes an S3 tool's saved manifest immutable.
  Keeping the mark in `ObjectInfo`: the result of a put then differed from that of a lookup, which tests noticed.
- **Cost.** A marked manifest takes one lookup, and no read. Any other takes one listing of its prefix, which is a request to each metadata server per page,
  and so waits for a failover if a leader is down. A copy's multipart files are read once per watcher, which holds one of its 16 slots for pending manifests meanwhile.
  A manifest whose first file is missing causes no listing.
- **Tests.** `TestWatchOfRunsTrustsNoVersionNumberOfACopy`, `TestWatchOfRunsComparesTheContentOfMultipartFiles`, `TestWatchOfRunsAcceptsNoUnreadableFileOfACopy`
  and `TestWatchOfRunsReportsAPublishedRunThatHasLostAFile` fail without the fix.
