# Commands ended the survival of a zone, and status overstated it

Found by testers, which were models, and traced to one cause by a model's review of the design.

## How it showed

| Script | Result |
|---|---|
| `drain_ends_zone_survival` | a drain left a zone too few machines for a bucket's coding, or an earlier one |
| `drain_ends_zone_survival_of_witnesses` | a drain left five witnesses with a quorum of four |
| `drain_overfills_zone` | a drain left a zone too little space for its third of the data |
| `five_replicas_end_zone_survival` | `--replica-count 5` put three replicas in one zone |
| `default_recoding_ends_zone_survival` | `--coding default` made 6+2 stripes in three zones |
| `rack_limit_ignores_bucket_coding` | a rack limit was accepted that a bucket's stored stripes could not obey |
| `status_overstates_puts_with_replaced_disks` | `yes`, although the limit on displacing disks refused every put without a zone |
| `unwritable_witness_overstates_survival`, `status_hides_server_without_witnesses` | status and maintenance counted a server that could not vote |

In a total outage, status also said that reads outlast the loss of two storage machines.

## Cause

Twenty functions in eight files each computed a part of the answer. Each command chose its own subset of the codings, the space, the groups and the witnesses, and each omission was a bug.

## Fix

The package `cluster/survival` has one model and one assessment; see [redundancy](../../docs/internals/redundancy.md#one-assessment). Status and maintenance build the model from the reports.
The other commands project the map before and after, with the planner's own choice of replicas and witnesses, and refuse a lower result. The special cases are deleted.

- **One verdict is not enough.** With 8+3 stripes that await re-coding, the answer is already `no`, and any drain would pass. So each coding is compared separately, and space as a number of missing bytes.
- **Lost servers.** If they count as present, a drain can take the last spare of a zone. If they count as gone, anything passes during a zone's outage. So both projections must hold.
  A third omits those that are only down or full, since the planner would put the drained replicas and fragments in another zone (`TestDrainReliesOnNoServerThatIsDown`).
- **Earlier codings.** The map has only their bounds: 6+3 and 4+2 give "at least 2 parity, at most 6 data, at most 9". The worst case, 6+2, never fitted, and would have hidden 6+3.
  An exact list needed a new field in the log and in the census. The check instead tries every coding within the bounds, which can refuse a harmless drain.
- **A bucket's coding** enters those bounds when the bucket gives it up. That starts the usual grace period and census.
- **The brute force found three more cases.** A looser rack limit could put the zone rule in force, which then seemed to protect the racks, although an earlier coding could not be spread.
  A higher k made a bucket's re-coded stripes wider than the cluster. And the highest possible k of a bucket's re-coding, if it did not fit, excused a new coding that equaled it.
- **A lower m or replica count** lowers the count of machines by request, and needs no `--force` for that alone.

*Safety.* The assessment only refuses commands and fills reports. The one new change of the map widens the stored bounds, as a change of the coding does, with fields that v0.5.0 knows.

*Cost.* More commands need `--force`: those that end the survival of a rack, or of a zone's puts. Status says `no`, and 0 storage machines, while a shard has not named its suspect disks.
After a bucket gives up a wide coding, the shards scan their stripes for 0.1% of the time until none is left. A put or a get does nothing more.

*Limits.* The space check assumes that all data has each coding in turn. A bucket's update has no `--force` for it.

## Tests

`TestNoCommandWithoutForceLowersWhatTheClusterSurvives` draws topologies and commands, runs the planner, and enumerates every placement of every coding without each domain.
`TestRefusedCommandWouldLowerWhatTheClusterSurvives` is its converse. `TestAssessmentHoldsUnderRandomFaults` and `TestAcceptedStopKeepsReadsUnderRandomFaults` do the same for the observed model.
The cases above are in `TestCommandsThatEndTheSurvivalOfAZoneAreRefused`, `TestRackLimitRespectsABucketsEarlierCoding`, `TestDisksThatDisplacedOthersDoNotCarryAZonesPuts`,
`TestClusterInAnOutageSurvivesNothing`, `TestUnwritableWitnessesCountTowardNoQuorum` and `TestServerWithoutWitnessesCountsTowardNoMajority`.

`TestDrainKeepsAMajorityOutsideMaintenance` now forces its drain, which leaves two racks. Its assertions are the same.

## Review

A reviewer, which was a model, has read this fix and found one regression. In three zones with 4+2, once any bucket had given up 6+3, every bucket's `--recode-after` and `--coding default` were refused, with no override.
The bounds then had a k of 6, from which the checks concluded that a stripe might be too large for 4+2. But a re-coding enlarges no stripe.

The bounds now also have `sufficient_data_count`, which the census computes from the sizes of the stripes, and which a bucket's coding leaves unchanged. A server of v0.5.0 omits it, and the checks then use the highest k as before.
Test: `TestBucketReturnsFromAWideCodingUnlessAStripeIsTooLarge`.

With 1,000 servers, 12,000 disks, 256 shards and 2,000 buckets, the assessment took 35 ms of CPU time, and the check of a drain or a bucket's coding up to 0.26 s.

A second reviewer (a model) has read the new field, and the code of v0.5.0, which drops it whenever it widens the bounds. It found no defect.
