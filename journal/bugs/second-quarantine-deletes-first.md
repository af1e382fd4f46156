# A second quarantine deleted the first

Suspected by a model from the code, and reproduced in simulation. A store was quarantined before a recovery, so it might have had the last copy of a commit.
The quarantine of its successor deleted it.

**Cause.** `quarantineStore` removed `quarantine/` to reuse the name, without the [check for redundancy](quarantine-fills-metadata-disk.md).

**Fix.** It renames that directory to `quarantine-ID/`. A server that needs space checks each quarantined store against that store's own record.

**Safety.** Only that check authorizes a deletion. Both renames stay in one directory, and the first is durable before the second. Either name proves that the cluster exists.

**Cost.** Quarantined stores accumulate until the disk is full. One that predates a recovery, or has no map, stays until the operator deletes it.

**Test.** `TestEarlierQuarantinedStoreIsDeletedOnlyIfRedundant` kept one of three stores before the fix.
