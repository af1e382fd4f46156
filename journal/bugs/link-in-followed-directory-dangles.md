# A link in a followed directory dangled without a warning

A lead of a tester, reproduced by a reviewer (both models). With `--follow-links`, `a/b/report` was a link out of the run, and held a relative link back into it. The run stored that link unchanged, where its `..` led to another path.

**Cause.** The warning tested the link's text and its target on the disk. Both were inside the run.

**Fix.** The warning also covers a link whose text leads to another entry from its path in the run. No file was lost, since the run holds the target.

**Rejected.** Following such a link would store its target twice, and refuse a link to the run's root as a cycle.

**Test.** `TestPublishWarnsOfLinkThatLosesItsTargetInFollowedDirectory`, which failed without the fix. A second model has read the fix, and found no defect.
