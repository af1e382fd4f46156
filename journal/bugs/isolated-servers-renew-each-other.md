# Metadata servers that were cut off together renewed each other's lease

Found by the tester of backup and recovery, a model.

**Symptom.** All three metadata servers were partitioned away, and the backup was restored at new addresses. After the partition healed, reads were stale for up to 3.6 s, and acknowledged puts were lost.

**Cause.** The [generation lease](healed-partition-serves-old-generation.md) is renewed by all peers, on the assumption that they include a server of the recovery.

**Fix.** `recover` establishes that assumption: it refuses unless a server answers at the address of a metadata server of the map. That server gets the recovered map, so no poll of all peers
succeeds without revealing it. Otherwise no message can tell stopped servers from partitioned ones, and the operator states it with `--lost-servers-are-stopped`.

**Rejected.** Dropping the renewal by peers needs no statement. But a cluster whose metadata servers are all up would then serve no listing and no inline object while most storage servers are down.

**Cost.** One flag for a restore at new addresses. A false statement brings the bug back, and so do
[addresses that lead to replacements only outside the partition](repointed-names-keep-old-generation.md).

**Tests.** `TestRecoveryRefusesWhileAllMetadataServersMayRun` fails without the check. The tester's script now stops at that refusal.
