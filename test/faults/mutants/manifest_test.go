package mutants

import "testing"

func TestEachRuleOfManifestsHasAFailingTest(t *testing.T) {
	const fingerprintPath, runsPackage = runsDirectory + "publish_fingerprint.go", "./internal/client/runs"
	const stablePath, modelTest = runsDirectory + "scan_stable.go", "TestManifestEqualsTheDirectoryAtOneInstant"
	requireFailingTests(t, map[string]testedRule{
		"fingerprint-has-states": {
			substitution{fingerprintPath, "state.AppendFingerprint(record)", "record"},
			"./client", "TestRepeatedPublishReadsOnlyChangedDirectories",
		},
		"no-fingerprint-with-mappings": {
			substitution{fingerprintPath, "if state.MayBeMapped {", "if false {"},
			"./client", "TestRepeatedPublishDetectsAWriteThroughAMapping",
		},
		"index-belongs-to-content": {
			substitution{runsDirectory + "manifest_index.go", "(x.Checksum != manifest.Checksum) || ", ""},
			runsPackage, "TestIndexFitsTheAttributesAndBelongsToOneContent",
		},
		"index-finds-escaped-paths": {
			substitution{runsDirectory + "manifest_index.go", "getUnescapedPrefix(prefix)", "prefix"},
			runsPackage, "TestIndexSelectsWhatTheWholeManifestDoes",
		},
		"commit-follows-second-scan": {
			substitution{runsDirectory + "publish_manifest.go", "{ return beforeCommit() }", "{ return nil }"},
			"./client", "TestPublishRefusesADirectoryThatChanges",
		},
		"directory-is-unchanged": {
			substitution{stablePath, "!record.state.IsChangedSince(earlier) ||", "true ||"}, runsPackage, modelTest,
		},
		"caches-expire": {
			substitution{stablePath, "if lifetime == 0 {", "if true {"}, runsPackage, modelTest,
		},
		"large-format-needs-layout": {
			substitution{runsDirectory + "publish_check.go", "< largeFormatVersion {", "> 0 {"},
			"./client", "TestLargeManifestIsRefusedBeforeAnyUploadWhileOldReadersMayRun",
		},
	})
}
