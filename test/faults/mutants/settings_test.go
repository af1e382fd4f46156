package mutants

import "testing"

func TestEachRuleOfASettingsChangeHasAFailingTest(t *testing.T) {
	const control, cluster = "./internal/metadata/control", "./test/metadata"
	makeRule := func(path, original, replacement, packagePath, testName string) testedRule {
		return testedRule{substitution{"internal/" + path, original, replacement}, packagePath, testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"witness-parity": makeRule("cluster/clustermap/witnesses.go", "group.OutgoingParityCount", "group.ParityCount",
			control, "TestWitnessQuorumChangesOnlyThroughAJointGroup"),
		"census-epoch": makeRule("metadata/control/redundancy_change.go", "census.GetFenceEpoch() != stored.FenceEpoch",
			"census == nil", control, "TestStoredBoundsNarrowOnlyAfterEveryCensusBehindTheFence"),
		"census-fence": makeRule("metadata/repair/census.go", "{MinPlacementEpoch: fenceEpoch}", "{}",
			cluster, "TestCensusFencesALeaderWithAnEarlierMap"),
		"grace-end": makeRule("protocol/coding.go", "s.StoredCodings.GetFenceEpoch() == 0", "true",
			cluster, "TestStripeOfEarlierCodingCommitsOnlyDuringTheGracePeriod"),
		"stored-parity": makeRule("metadata/control/redundancy_change.go", "bounds.MergeBounds(census.Bounds)", "",
			cluster, "TestToleranceRisesOnlyOnceEveryStripeIsRecoded"),
		"rack-scan": makeRule("metadata/control/redundancy_change.go", "\t\td.relabelStorageServers()\n", "",
			cluster, "TestStripesFollowATighterRackRule"),
		"rack-rescan": makeRule("metadata/control/recovery.go", "d.repeatRelabeling()", "",
			control, "TestRecoveryOfAShardRepeatsTheCheckOfTheRackRule"),
		"lost-rack-limit": makeRule("metadata/control/recovery.go", "d.relabelStorageServers()", "",
			cluster, "TestRecoveryThatLosesAHigherRackLimitChecksTheStripes"),
		"lost-coding": makeRule("protocol/coding.go", "s.GetStoredCodings().HasUnknownCodings()", "false",
			cluster, "TestRecoveryThatLosesACodingChangeOverstatesNoTolerance"),
		"joint-tolerance": makeRule("cluster/survival/observe.go", "len(outgoingVoterIDs) > 0", "false",
			cluster, "TestJointConfigurationToleratesWhatTheOutgoingVotersDo"),
		"recoded-zones": makeRule("cluster/survival/codings.go", `addRecoding(nil, "")`, "",
			control, "TestRecodingThatLeavesStripesConcentratedIsRefused"),
		"bucket-bounds": makeRule("metadata/control/redundancy_change.go", " && !isConfigured[coding]", " && false",
			control, "TestRackLimitRespectsABucketsEarlierCoding"),
		"replaced-coding-size": makeRule("metadata/control/redundancy_change.go",
			"replaced.SetSufficientDataCount(stored.ComputeSufficientDataCount())", "",
			cluster, "TestBucketReturnsFromAWideCodingUnlessAStripeIsTooLarge"),
		"census-size": makeRule("metadata/repair/census.go", "bounds.SetSufficientDataCount(", "_ = (",
			cluster, "TestBucketReturnsFromAWideCodingUnlessAStripeIsTooLarge"),
		"zone-space": makeRule("cluster/survival/regression.go", "fit.missingBytes > previous.missingBytes", "false",
			control, "TestCommandsThatEndTheSurvivalOfAZoneAreRefused"),
		"even-voters": makeRule("metadata/control/balance.go", "(memberCount == previousCount) ||", "true ||",
			control, "TestReplicaCountChangeKeepsAMajorityWithoutAnyRack"),
		"rebuild-priority": makeRule("metadata/repair/rebuild.go",
			"int(t.view.Settings().GetMinStoredParityCount()) - 1", "priorityMove",
			cluster, "TestStripeWithMoreParityThanTheClusterIsRepaired"),
	})
}
