package mutants

import "testing"

func TestEachRuleOfTheRowCacheHasAFailingTest(t *testing.T) {
	const directory = "internal/metadata/shard/"
	makeRule := func(fileName, original, replacement, testName string) testedRule {
		return testedRule{substitution{directory + fileName, original, replacement}, "./" + directory, testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"earlier-removals": makeRule("cache.go", "newRowCache(slotCount, s.state.RemovalEndPeriod)",
			"newRowCache(slotCount, 0)", "TestRemovalIsFoundWithAnyCache"),
		"disabled-filter": makeRule("cache.go", "newRowCache(0, math.MaxUint64)", "newRowCache(0, 0*math.MaxUint64)",
			"TestRemovalIsFoundWithAnyCache"),
		"replaced-period": makeRule("removal_filter.go", "f.firstPeriod = max(f.firstPeriod, filter.period+1)", "",
			"TestRemovalFilterHasNoFalseNegativesAndFewFalsePositives"),
		"resize-outside-publish": makeRule("cache.go", "s.cachedRowCount.Store(int64(rowCount))",
			"s.cachedRowCount.Store(int64(rowCount)); s.rows.Store(newRowCache(rowCount, math.MaxUint64))",
			"TestConcurrentResizesCacheNoStaleRow"),
	})
}
