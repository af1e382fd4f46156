package mutants

import "testing"

func TestEachRuleOfTheWitnessGroupHasAFailingTest(t *testing.T) {
	makeRule := func(path, original, replacement, testName string) testedRule {
		return testedRule{substitution{"internal/" + path, original, replacement}, "./test/metadata", testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"shared-members": {
			substitution{"internal/cluster/clustermap/witnesses.go", "min((size+3)/2,", "min(size/2+1,"},
			"./internal/cluster/clustermap", "TestWitnessQuorumsIntersectAndTolerateFailures",
		},
		"term-start-barrier": makeRule("metadata/multiraft/term_start_barrier.go", "return g.leadership.firstIndex - 1",
			"return math.MaxUint64", "TestRecoveryRepeatsNoVersionThatOnlyAReaderHasSeen"),
		"seal": makeRule("cluster/agent/member.go", "if view.GetWitnessEpoch() <= callerEpoch {", "if true {",
			"TestFormerWitnessesRedirectAStaleCaller"),
		"addressee": makeRule("cluster/agent/member.go", "if request.NodeName != a.options.NodeName {", "if false {",
			"TestFenceSucceedsWhileAWitnessHasTheAddressOfAnother"),
		"count-transfer": makeRule("cluster/witness/transfer.go", "range response.Counts", "range response.Counts[:0]",
			"TestWitnessStateSurvivesReplacementOfAllMembers"),
		"term-start-transfer": makeRule("cluster/witness/transfer.go",
			"s.termStarts.Merge(response.TermStarts...)", "",
			"TestTermStartsSurviveFormationAndReplacementOfAllMembers"),
		"restarted-member": makeRule("metadata/control/witness_transfer.go", "return !node.IsDown &&",
			"return false &&", "TestWitnessesThatAreEmptiedInTurnLoseNothing"),
		"abandoned-member": makeRule("metadata/control/witness_plan.go",
			" && (getRecord(d.Nodes, nodeID).State == stateDraining)", "", "TestDrainReplacesDeadHalfOfTheWitnesses"),
		"open-ballot": makeRule("cluster/witness/transfer.go", "if state.promisedBallot > state.decidedBallot {",
			"if false {", "TestBallotAndChangeOfWitnessesExcludeEachOther"),
		"stale-proposer": makeRule("cluster/agent/ballot.go", "if groupEpoch > proposerEpoch {", "if false {",
			"TestBallotAndChangeOfWitnessesExcludeEachOther"),
		"lease-quorum": makeRule("metadata/generation_lease.go", "if (err == nil) &&", "if (true || err == nil) &&",
			"TestMetadataServersThatReachOnlyEachOtherLoseTheLease"),
		"lease-for-writes": makeRule("metadata/queries.go", "err := s.checkGenerationLease()\n\tif err != nil {",
			"err := s.checkGenerationLease()\n\tif (err != nil) && (permission == clustermap.Read) {",
			"TestGenerationLeaseEndsDuringSuspension"),
		"deletion-guard": makeRule("metadata/deletion_guard.go", "err := s.guardPolls.waitForRound(ctx)",
			"err := ctx.Err()", "TestGenerationWithAllVotersDeletesNothingWithoutTheWitnesses"),
		"deletion-epoch": makeRule("cluster/clustermap/recovery.go", "v.HasRecoveryAfter(senderEpoch)", "false",
			"TestStorageServerRefusesDeletesOfReplacedGeneration"),
		"old-copy": makeRule("cluster/clustermap/witnesses.go", "memberCount+1 >=", "memberCount >=",
			"TestOldCopyOfWitnessLetsNoAbortedWriteCommit"),
		"first-group": makeRule("metadata/control/witness_plan.go",
			"saved any.\n\t\tnext.HasLostTermStarts = true", "",
			"TestRecoveryRefusesSurvivorThatHasBeenDownSinceTheGroupFormed"),
		"abandoned-count": makeRule("metadata/control/witness_plan.go",
			" && d.areReplicasCaughtUp(observed, group.GetEpoch())", "", "TestDrainOfDownWitnessHidesNoOldDisk"),
		"abandoned-silence": {
			substitution{"internal/metadata/control/witness_plan.go", ">= minAbandonedSilence", ">= downTimeout"},
			"./internal/metadata/control", "TestDrainedWitnessIsOmittedOnlyAfterEarlierReportsHaveExpired",
		},
		"epoch-after-poll": {
			substitution{
				"internal/metadata/deletion_guard.go", "s.options.Router.View().CheckDeletionEpoch(mapEpoch)", "nil",
			},
			"./internal/metadata", "TestDeletionGuardRefusesAfterItsPollFindsARecovery",
		},
		"late-term-start": makeRule("metadata/recovery/term_starts.go", "|| (len(groups) == 0) {", "|| true {",
			"TestRecoveryRefusesWriteThatIsAbortedAfterItsAssignment"),
		"single-replica": makeRule("metadata/membership/omitted_commits.go", "&& status.IsPassive() {",
			"&& status.IsPassive() && (len(group.Replicas) > 1) {", "TestOmittedCommitsOfSingleReplicaAreSaved"),
		"held-verdicts": makeRule("metadata/deletion_guard.go", "if !bytes.Contains(response.Verdicts, dead) {",
			"if true {", "TestGenerationWithAllVotersDeletesNothingWithoutTheWitnesses"),
		"drain-of-member": makeRule("metadata/control/drain.go", " && !d.getWitnessGroup().HasMember(node.Id)", "",
			"TestRecoveryCommitsNoAbortedWriteAfterStorageDrain"),
		"drain-before-group": makeRule("metadata/term_starts_revision3.go", "report.Repair.DrainedDiskIds = nil", "",
			"TestWitnessGroupInheritsEarlierTermStarts"),
		"maintenance": makeRule("metadata/control/maintenance_check.go",
			"return d.checkWitnessesDuring(isStopping, isRemaining)", "return nil",
			"TestMaintenanceOfMostWitnessesIsRefused"),
		"stopped-servers": makeRule("metadata/recovery/transfer.go", "if c.AreLostServersStopped ||", "if true ||",
			"TestRecoveryBeforeRevision4RefusesWhileAllMetadataServersMayRun"),
		"release-rollback": {
			substitution{"internal/cluster/agent/term_starts.go", "err = a.invalidateRevision3TermStarts()", "_ = a"},
			"./internal/cluster/agent", "TestTermStartsSurviveARollbackToRevision3",
		},
		"backup-choice": makeRule("metadata/recovery/plan.go", "if (c.Backup != nil) || c.IgnoresBackup {", "if true {",
			"TestRecoveryRequiresAChoiceAboutTheBackup"),
	})
}
