# `undelete --recursive` took two sequential round trips for each run

- **Found by** a tester, a model: the restoration of 200,000 runs was unfinished after 200 s.
- **Cause.** One goroutine plans the keys in order. At each run's first key, it looked the manifest up and then read it.
- **Fix.** The plan follows the listing at a distance of up to 1,024 entries or 256 runs, whose requests run concurrently. The decisions and their order are unchanged.
- **Safety.** As before, a manifest is looked up after its run's first key was listed, and every write has a condition.
- **A second bug.** If a run was published between the listing of its page and that lookup, its files were reported as not retained. The earlier lookup made
  `TestUndeletePrefixKeepsRunThatIsPublishedMeanwhile` meet that. Such a key of a current run is now listed again.
- **Cost.** Up to 256 manifests of at most 64 KiB are in memory. A larger one is still read in turn. A manifest that the plan then skips is read too.
- **Test.** `TestUndeletePrefixReadsManifestsConcurrently`: 300 runs take 32 round trips, and took 628. The case of 200,000 runs was not repeated.

A reviewer (a model) has read this, and found no fault.
