# The health check passed before a restored disk was audited

Found by the tester of the recorded history, a model.

**Symptom.** Three storage servers returned with old copies of their disks, one at a time. `status --wait` passed 2 s after each,
and about 40 of 120 acknowledged objects were lost with m = 2.

**Cause.** A shard's count was taken as complete although the audit of the reopened disk had not begun. Nothing reported a pending audit.

**Fix.** Two audits cover a reopened disk, and each now reports that it is pending.

- A shard sets `is_count_incomplete` until its first audit of the disk's recent fragments has ended. Its report carries the sum of the
  disks' open counts, so a shard whose map predates the opening counts as uncounted too.
- The disk reports `is_unaudited` until every shard has compared every range of its digests. A shard defers a range until it has repaired
  what is missing or has logged the disk as suspect, so the finding is in the shard's report before the flag ends.

The two must overlap. At first they did not: the tester of these fixes showed that a disk which started during a metadata outage fixed the end
of its digests then, while the shards' audits began much later. Now a disk compares digests only once it is registered, the map has the time of
that registration, and the audits begin one `stage_timeout` before the earliest end of the digests.

`findWorstStripeState` uses the same evidence, so returned disks keep their fragments meanwhile. That only delays reclamation.
The second audit, after 1.5 × `stage_timeout`, is not awaited: it concerns puts that were in flight during the restore.

**Cost.** The check takes one collector round longer after a storage server's restart, 10 s by default, and on a large disk the whole digest pass.
At one range per round that would be 1.8 h at full scale, so the first pass now uses a quarter of each round. Its length at that scale is not measured.
A leader or disk of v0.3.0 reports no pending audit.

A watermark on the disk would limit the pass to what an old copy can lack, but needs a format change and misses removed segment files.

**Tests.** `TestHealthCheckWaitsForAuditOfOldDisk`, `TestHealthCheckWaitsForDigestsAfterPromptAudit`, `TestAuditsOfOldDiskLeaveNoGapAfterOutage`. `getDiskStatus` in `test/metadata` now prefers a disk to the replaced one at its path, which stays listed during the audit.
