package mutants

import "testing"

func TestEachRuleOfZonesHasAFailingTest(t *testing.T) {
	makeRule := func(path, original, replacement, packagePath, testName string) testedRule {
		return testedRule{substitution{"internal/" + path, original, replacement}, packagePath, testName}
	}
	const clusterTests, shardTests = "./test/metadata", "./internal/metadata/shard"
	requireFailingTests(t, map[string]testedRule{
		"commit-verdict": makeRule("metadata/command_proposer.go",
			"placement.IsConcentrated(view, getStagedStripe(command))",
			"false", clusterTests, "TestConcentratedStripesAreReportedAndRefuseZoneMaintenance"),
		"repair-verdict": makeRule("metadata/repair/rebuild.go", "IsConcentrated: placement.IsConcentrated(",
			"IsConcentrated: false && placement.IsConcentrated(", clusterTests,
			"TestStripesOfAZoneOutageAreSpreadAfterIt"),
		"zone-change": makeRule("metadata/control/zones.go", " && d.holdsData(node.Id) {", " && false {",
			clusterTests, "TestCorrectedZoneSurvivesItsLoss"),
		"zone-maintenance": makeRule("cluster/survival/cluster.go",
			`s.spread.DescribeUnspreadStripes() == ""`, "s.spread.UnscannedShardCount == 0",
			clusterTests, "TestConcentratedStripesAreReportedAndRefuseZoneMaintenance"),
		"mark-locations": makeRule("metadata/shard/concentrated.go", " && slices.Equal(stripe.DiskIds, mark.DiskIds)",
			"", shardTests, "TestMarkFollowsTheLatestPlacementOfItsStripe"),
		"mark-epoch": makeRule("metadata/shard/concentrated.go",
			"if t.command.PlacementEpoch < t.state.MinPlacementEpoch {", "if false {", shardTests,
			"TestMarksOfAnEarlierMapAreRefused"),
		"witness-domains": makeRule("cluster/placement/witnesses.go", "\t\tg.survivedLevel,\n", "", clusterTests,
			"TestZoneMayFailJustAsAnotherReturns"),
		"primary-witnesses": makeRule("cluster/placement/witnesses.go",
			`compareFlags(g.requiredDomain.label == "", false),`, "", "./internal/metadata/control",
			"TestQuorumsFollowThePrimaryDomainAfterADrain"),
		"primary-replicas": makeRule("metadata/control/balance.go", "b.primaryDomain.AttractsReplicas &&", "false &&",
			"./internal/metadata/control", "TestQuorumsFollowThePrimaryDomainAfterADrain"),
	})
}
