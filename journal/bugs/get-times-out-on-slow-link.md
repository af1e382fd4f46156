# A single `get` timed out on a link that kept delivering bytes

Found by a tester (a model). A `get` of 100 MiB exited with 6 at 10 Mbit/s, where `download` of the same object succeeded.

**Cause.** Only the commands on runs [counted a slow link's bytes as progress](slow-link-counts-as-no-progress.md). A get reads several stripes at once, and the timeout of each ran from its start.

**Fix.** Every fragment request of 64 KiB or more gets that progress, in puts too.

**Safety.** Only the time at which a transfer gives up changes. A context's deadline still bounds it, and so do the 64 slow calls of one stripe. No commit or reclamation depends on that timeout.

**Cost.** One allocation for each such request, and no packet. A get on a slow link still hedges, and transfers two to three times its bytes; `download` does not. `TestKnownIssueGetOnSlowLinkFetchesRedundantFragments` shows that.

**Test.** `TestSingleObjectWaitsWhileSlowLinkTransfersBytes` failed without the fix.

**Review.** A model that had not written the change found no defect. The tester's get passed after 238 s.
