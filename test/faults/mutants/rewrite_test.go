package mutants

import "testing"

func TestEachRuleOfPackRewritesHasAFailingTest(t *testing.T) {
	const (
		shardPath, repairPath = "internal/metadata/shard/", "internal/metadata/repair/"
		shardTests            = "./internal/metadata/shard"
		stripeTests           = "./internal/stripe/stripeio"
		clusterTests          = "./test/metadata"
	)
	requireFailingTests(t, map[string]testedRule{
		"pack-lives-with-last-span": {
			substitution{shardPath + "pack.go", "case len(liveRanges) == 0:", "case true:"},
			shardTests, "TestPackLivesUntilLeaseOfItsLastSpanEnds",
		},
		"references-by-span": {
			substitution{shardPath + "references.go", "case span.GetPackOffset() > 0:", "case false:"},
			shardTests, "TestMembersOfOnePackHaveSeparateReferenceCounts",
		},
		"rewrite-holds-live-ranges": {
			substitution{shardPath + "rewrite.go", "(len(droppedRanges) > 0) && !mayDrop", "!mayDrop && false"},
			shardTests, "TestRewriteCannotDropSpanBeforeItsLeaseEnds",
		},
		"only-recovered-shard-drops-ranges": {
			substitution{shardPath + "rewrite.go", " && (t.state.RecoveryUnixMs != 0)", ""},
			shardTests, "TestRewriteCannotDropSpanBeforeItsLeaseEnds",
		},
		"rewrite-fence": {
			substitution{
				shardPath + "rewrite.go", "t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)", "t.result.Error",
			},
			shardTests, "TestRewriteIsFenced",
		},
		"old-stripe-outlives-lease": {
			substitution{
				shardPath + "rewrite.go", "t.retireStripe(located.attempt)", "t.queueAttemptDeletion(located.attempt)",
			},
			shardTests, "TestRewriteMovesLiveSpansAndKeepsOldStripeForOneLease",
		},
		"rewrite-updates-embedded-stripes": {
			substitution{shardPath + "rewrite.go", `attempt.Key != ""`, "false"},
			shardTests, "TestGarbageRowWithOldStripeReleasesTheRewrittenOne",
		},
		"retired-stripe-is-never-embedded": {
			substitution{shardPath + "retained.go", "(attempt == nil) || attempt.IsRetired", "attempt == nil"},
			shardTests, "TestNoVersionEmbedsRetiredStripe",
		},
		"rewrite-checks-payload": {
			substitution{"internal/stripe/stripeio/rewrite.go", "!bytes.Equal(digest.Sum(nil), source.PayloadSha256)",
				"bytes.Equal(nil, source.PayloadSha256)"},
			stripeTests, "TestCheckRefusesStripeOfOtherBytes",
		},
		"rewrite-checks-parity": {
			substitution{"internal/stripe/stripeio/rewrite.go", "!expected.EqualVT(completed)", "false"},
			stripeTests, "TestCheckRefusesStripeThatItsOwnChecksumsCover",
		},
		"rewrite-reads-fragments-back": {
			substitution{repairPath + "rewrite.go", "intactCount < len(stripe.DiskIds)", "intactCount < 0"},
			clusterTests, "TestRewriteKeepsOldStripeUnlessEveryNewFragmentIsIntact",
		},
		"search-finds-rewritten-stripes": {
			substitution{repairPath + "search.go", "s.rewrites.addUnreadablePack(records[index], health)", "_ = index"},
			clusterTests, "TestRecoveryAdoptsRewrittenStripe",
		},
		"adoption-waits-for-silent-disks": {
			substitution{repairPath + "adopt_pack.go", "!l.topology.Load().isStripeLost(present)", "false"},
			clusterTests, "TestRecoveryOnFullDisksDropsNoFileWhileTheOldStripeMayReturn",
		},
		"adoption-keeps-readable-spans": {
			substitution{repairPath + "adopt_pack.go", "case isPresentReadable:", "case false:"},
			clusterTests, "TestAdoptionMergesStripeOfServersThatStartLater",
		},
		"search-restores-displaced-spans": {
			substitution{repairPath + "rewrite_search.go", "(pack.Displaced != nil)", "false"},
			clusterTests, "TestDroppedFilesReturnWithDrainingServers",
		},
		"adoption-accepts-no-dead-attempt": {
			substitution{shardPath + "adopt.go", "t.fenceAttempt(adopt.Stripe.AttemptId, nil), ", ""},
			shardTests, "TestAdoptionAcceptsNoDeadAttempt",
		},
		"adoption-needs-no-space": {
			substitution{repairPath + "adopt_pack.go", "(header != nil) && ", "false && "},
			clusterTests, "TestRandomRecoveryFinishesWithoutForce",
		},
		"check-awaits-no-suspended-work": {
			substitution{"internal/cluster/admin/recovery.go", "return activity.IsSuspendedAnywhere(view.Groups())",
				"return activity == clustermap.ActivityDrainCompletion"},
			clusterTests, "TestHealthCheckBeforeTheConfirmationAwaitsNoSpreading",
		},
		"recovery-holds-horizon": {
			substitution{shardPath + "tick.go", "!tick.HoldsHorizon ||", "true ||"},
			clusterTests, "TestAdoptionOnFullDisksOutlastsWriteIDRetention",
		},
		"adoption-has-own-slots": {
			substitution{repairPath + "adopt_in_place.go", "l.adoptionSlots.Acquire(", "l.rewriteSlots.Acquire("},
			"./internal/metadata/repair", "TestAdoptionRunsWhileRepairsAndRewritesHoldEverySlot",
		},
		"fsck-inspects-pack-once": {
			substitution{repairPath + "fsck.go", "if !isListed {", "if !isListed || true {"},
			clusterTests, "TestCheckInspectsAPackOnceToNameUnreadableObjects",
		},
		"count-includes-lost-spans": {
			substitution{repairPath + "count.go", "err = l.countLostSpans(summary)", "_ = l.countLostSpans"},
			clusterTests, "TestFilesThatAnAdoptionLostCountAsUnreadable",
		},
		"fsck-reports-lost-spans": {
			substitution{repairPath + "fsck.go", "if object.HasLostSpan || ", "if "},
			clusterTests, "TestRecoveryAdoptsRewrittenStripe",
		},
		"clients-store-no-header": {
			substitution{"internal/storage/rewrite.go", " && (call.KeyID() == protocol.NodeKeyID)", ""},
			"./internal/storage", "TestOnlyBackgroundWriteOfANodeStoresAStripeHeader",
		},
		"repair-decodes-no-header": {
			substitution{"internal/stripe/stripeio/read.go", "if isForged || ", "if (isForged && false) || "},
			stripeTests, "TestRepairDecodesNoHeaderFromStripeOfAClient",
		},
	})
}
