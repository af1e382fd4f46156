# Running beside the previous release only

**Problem.** About 25 branches, and a continuous audit, existed only so that servers could run beside those of v0.1.0.
Most of the control group's tests ran at revision 0 by accident, so they tested rules that no upgraded cluster uses.

**Options.** Treating revision 0 as 1 from the first start would have removed every branch. But a v0.1.0 replica that returned
late would then apply entries by other rules, without an error. So the revision still rises only once every metadata server has
reported. Until then, one check refuses the changes whose rules differ: bucket changes and relabeling.

**What stays.** The shards' rules of revision 0 and the control group's rule for pruned buckets replay old logs. A move or an
unsealing that v0.1.0 began is finished. Disks send no digests, and shards record no audits, before the migration.
