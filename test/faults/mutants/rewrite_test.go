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
			substitution{"internal/stripe/stripeio/rewrite.go", "!expected.EqualVT(stripe)", "false"},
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
			substitution{repairPath + "rewrite_search.go", "!l.topology.Load().isStripeLost(present)", "false"},
			clusterTests, "TestRecoveryDropsNoFileWhileTheOldStripeMayReturn",
		},
		"adoption-keeps-spans-of-newest-stripe": {
			substitution{repairPath + "rewrite_search.go", "liveRanges.Intersect(newest.header.Ranges)",
				"liveRanges.Intersect(newest.header.Ranges[:0])"},
			clusterTests, "TestAdoptionKeepsFileThatAnEarlierRecoveryRestored",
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
