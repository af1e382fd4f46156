# A restored manifest lacked files

- **Found by** the tester of clocks and procedures, a model. After a restore from a follower, 7 of 20 manifests lacked files, and `fsck` was clean.
- **Cause.** The shards are copied seconds apart, and a run's files and its manifest are on different shards. Survivors that lag have the same effect.
- **Designs.** The second was built, with an answer to its first two obstacles:

| Design | Obstacle |
|---|---|
| Restore every log up to one common time | Entries of different shards have no common order but their leaders' clocks. Every shard would have to keep the fragments of the oldest copy, so a shard without a leader would delay all others. |
| Delete the incomplete manifests after `recover` | The shards already serve them. A delete also bars the key in a write-once bucket, and cannot tell a lost file from one that a user has removed. |
| Drop the recent manifests with missing files before a shard is activated | The most promising. It needs lookups in passive replicas, and all shards imported before the first serves. It misses a run whose removal was copied in part. |

**Fix.** The map that recovers a shard sets `has_unchecked_runs`, under which no lookup, listing or watch reveals a manifest. `recover` then renames each
current manifest that lacks a file, with [exceptions](run-check-renames-intact-run.md), and clears the flag. A manifest's commit fails if its intent
predates the recovery, and [so does a delete](rm-continues-after-recovery.md) whose fence does.
`undelete` reads a version that predates a recovery before it restores it.

**Safety argument.** The flag is in the map that a server needs to activate a recovered shard, and stays until a run has [read every manifest](unreadable-manifest-skips-run-check.md), so an
interruption reveals nothing. A run clears it only for the recoveries up to its own map. The rename copies first, and deletes only the version that it
observed, so it loses no content and removes no manifest that was published again.

**Cost.** `recover` lists every bucket and reads every manifest, and manifests are unavailable meanwhile. That was not measured on a large cluster.
It also renames the manifest of a run from which a user had deleted a file that is not retained.

**Tests.** `TestRecoveryServesNoManifestWithoutItsFiles`, `TestRecoveryRevivesNoManifestOfRemovedRun`, `TestManifestCommitFailsIfItsFilesPredateRecovery`,
`TestUndeleteRefusesVersionThatRecoveryLeftUnreadable` and `TestConcurrentAndInterruptedRecoveriesUnderLoad`.
