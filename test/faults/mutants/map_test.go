package mutants

import "testing"

func TestMapRules(t *testing.T) {
	requireFailingTests(t, map[string]testedRule{
		"cached map is not verified": {
			removal: substitution{
				"internal/cluster/routing/map_cache.go",
				"!bytes.Equal(view.ComputeCompactDigest()", "false && !bytes.Equal(view.ComputeCompactDigest()",
			},
			packagePath: "./internal/metadata/control", testName: "TestUnusableCachedMapIsReplaced",
		},
		"too many suspects count as none": {
			removal: substitution{
				"internal/metadata/repair/suspects.go",
				"if len(diskIDs) <= maxReportedSuspects {",
				"report.OpenCountSum = topology.getOpenCountSum()\n\tif len(diskIDs) <= maxReportedSuspects {",
			},
			packagePath: "./internal/metadata/repair", testName: "TestReportOfALargeRestartNamesNoDisksUntilFewAreLeft",
		},
		"corrupt changes leave the earlier map": {
			removal: substitution{
				"internal/cluster/agent/map_file.go",
				"if !hasChanges {\n\t\treturn nil, err", "if !hasChanges {\n\t\treturn complete, err",
			},
			packagePath: "./internal/cluster/agent",
			testName:    "TestCorruptChangesDiscardTheMapAndOutdatedOnesAreIgnored",
		},
	})
}
