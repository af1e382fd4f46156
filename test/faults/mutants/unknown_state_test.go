package mutants

import "testing"

func TestRefusalsOfUnknownStateHaveFailingTests(t *testing.T) {
	const metadata = "./test/metadata"
	requireFailingTests(t, map[string]testedRule{
		"emptied-witnesses": {
			substitution{
				"internal/cluster/witness/counts.go",
				"if mayHideCount || isForgotten {", "if (mayHideCount || isForgotten) && false {",
			},
			metadata, "TestEmptiedWitnessesPassNoOldDisk",
		},
		"live-majority": {
			substitution{"internal/metadata/recovery/silent_servers.go", "2*len(names) > voterCount", "voterCount < 0"},
			metadata, "TestRecoveryRefusesWhileTheSilentMajorityReachesTheWitnesses",
		},
		"repeated-bucket-id": {
			substitution{"internal/metadata/shard/bucket.go", "t.recordNameHash(bucketID, bucket)", ""},
			metadata, "TestBucketWithARepeatedIDShowsNoObjectOfTheFirst",
		},
		"deadline-counts-suspension": {
			substitution{
				"internal/cluster/routing/deadline_clock.go",
				"return monotonicElapsed + c.skippedDuration", "return monotonicElapsed",
			},
			"./internal/cluster/routing", "TestProposalDeadlinePassesDuringSuspension",
		},
		"majority-outside-maintenance": {
			substitution{"internal/metadata/control/balance.go", "if 2*remainingCount > len(kept)+1 {", "if true {"},
			"./internal/metadata/control", "TestDrainKeepsAMajorityOutsideMaintenance",
		},
	})
}
