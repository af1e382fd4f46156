package mutants

import "testing"

func TestEachRuleOfUndeleteHasAFailingTest(t *testing.T) {
	const undeletePath = "internal/metadata/shard/undelete.go"
	requireFailingTests(t, map[string]testedRule{
		"undelete-adds-version": {
			substitution{undeletePath, "addsVersion := t.getRevision() >= protocol.Revision4", "addsVersion := false"},
			"./internal/metadata/shard", "TestUndeleteChangesNoEntryOfTheHistory",
		},
		"undelete-reference": {
			substitution{
				undeletePath,
				"t.shareVersion(retained.Version)\n\tt.refreshStripe",
				"retained.Version.CloneVT()\n\tt.refreshStripe",
			},
			"./internal/metadata/shard", "TestUndeletedVersionAndItsSourceEachKeepTheFragments",
		},
		"undeleted-manifest-is-selected": {
			substitution{
				"internal/client/objectio/versions.go",
				" || (a.resolveOriginVersion() == b.resolveOriginVersion())", "",
			},
			"./client", "TestUndeletePrefixTakesUndeletedManifestForTheSelectedOne",
		},
	})
}
