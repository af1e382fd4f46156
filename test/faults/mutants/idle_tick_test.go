package mutants

import "testing"

func TestEachRuleOfIdleTicksHasAFailingTest(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"idle-cap": {
			substitution{"internal/metadata/shard/shard.go", "t.endIdling()\n", "\n"},
			"./internal/metadata/shard", "TestOnlyATickThatFollowsATickClaimsMoreThanTheLeaseMargin",
		},
		"skipped-tick": {
			substitution{"internal/metadata/command_proposer.go", "p.ticker.proposeSkippedTick(p.shards[shardID])", ""},
			"./test/metadata", "TestIdleShardsTickRarelyAndLoseNoTime",
		},
	})
}
