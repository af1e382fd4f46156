# A shorter retention without `--force` destroyed a run that was removed meanwhile

A tester (a model) paused `bucket update --retain 1s` between its count of the retained versions and its request. A run that was removed then, under a retention of 30 days, was destroyed.

**Cause.** [The count and the update](shorter-retention-destroys-runs.md) are two requests, and a policy applied to all of a shard's retained versions.

| Option | Result |
|---|---|
| A shard with retained versions refuses the policy | The other shards have applied it, so a failed update loses a part of a run |
| Mark the update as pending, count, and then confirm it | A killed command leaves a bucket whose displayed retention is not in force |
| **A retired version keeps its lifetime** | One entry in each shard decides, and no client takes part |

The first two were rejected by reasoning.

**Fix.** An update without consent sets `keeps_earlier_lifetimes` in the policy. A shard that applies a shorter policy with that flag, and has retained versions, records the previous lifetime and its shard time. Versions expire in the order of their retirement, so those form one range with its own cursor.
A second such update extends the range. An update with `--force`, even to the same value, ends it.

**Safety.** The rule only delays expiries, reads nothing but the entry and the bucket's row, and starts at revision 5. A removal that ended before the map changed was applied under the earlier policy in every shard, so it is in the range.
A version that is retired in the same tick after the change is in it too, and stays longer than needed.

**Cost.** One comparison for each bucket with retained versions and tick. A client of v0.5.0 does not set the flag, and keeps the race.

**Tests.** `TestUnforcedUpdateKeepsVersionThatIsRetainedMeanwhile`, `TestUnforcedPolicyShortensNoRetainedVersion` and `TestEarlierLifetimeCoversOnlyEarlierVersionsUntilAPolicyIsForced`.

**Review.** A model that had not written the change read it, and found no defect: the stored policy omits the flag, so replicas of v0.5.0 write the same row. With real processes, five versions that it kept survived restarts, could be undeleted, and ended with `--force`.
