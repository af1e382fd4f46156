# The retry of a committed completion got 404 from a gateway of v0.3.0

Found by the tester of upgrades, a model, with a key that has only a create grant.

**Cause.** [Such callers derive another write ID](create-grant-refusal-replayed-to-admin.md), which v0.3.0 never looks up.

**Fix.** Every caller derives the old ID while the map has a gateway before v0.4.0 that is not removed, even if it is down.
An upgraded gateway looks for a commit under both IDs, so a retry across the end of that period gets the first result.

**Cost.** In that period, a refusal of a create grant is replayed to a writer, as in v0.3.0.

**Limit.** A gateway that is downgraded or added on v0.3.0 afterwards does not find the commits under the new ID.

**Test.** `TestUpgradeReplaysCompletionOfCreateGrantOnEitherGateway`.
