package mutants

import "testing"

func TestEachRuleOfTheMountHasAFailingTest(t *testing.T) {
	const namespacePath = "internal/mount/namespace"
	makeRule := func(path, original, replacement, testName string) testedRule {
		return testedRule{substitution{path, original, replacement}, "./" + namespacePath, testName}
	}
	requireFailingTests(t, map[string]testedRule{
		"hidden-run-files": makeRule(namespacePath+"/namespace.go", "return !info.IsImmutable", "return true",
			"TestUnfinishedPublishIsInvisible"),
		"manifest-type": makeRule("internal/client/runs/run_class.go", "hasType := ", "hasType := true || ",
			"TestUnfinishedPublishIsInvisible"),
		"uncached-absence": makeRule(namespacePath+"/lookup.go",
			"if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrStale) {", "if false {",
			"TestRunAppearsAtItsCommitAndLeavesNoDirectory"),
		"pinned-run": makeRule(namespacePath+"/lookup.go", "n.views.pinLayers(directory, layers)", "nil",
			"TestDirectoryShowsNoReplacementOfAnotherRun"),
		"pinned-own-run": makeRule(namespacePath+"/lookup.go", "n.pinOwnRun(parent)", "nil",
			"TestReplacedRunShowsNoLaterKeys"),
		"overtaken-load": makeRule(namespacePath+"/observation.go", "if loaded.isOvertaken {", "if false {",
			"TestOverlappingRequestsNeverGoBackInTime"),
		"confirmed-value": makeRule(namespacePath+"/refresh.go", " || !k.isEqual(k.latest.value, ended.value)", "",
			"TestRefreshesDelayNoChange"),
		"version-in-id": makeRule(namespacePath+"/namespace.go", "Path: info.Key, Version: info.Version",
			"Path: info.Key", "TestOpenFileKeepsItsVersion"),
		"multipart-content": makeRule("internal/client/runs/run_open.go", "(err != nil) || isListedBy",
			"true || isListedBy", "TestFileWithOtherContentThanTheManifestFails"),
		"batched-content": makeRule("internal/client/runs/run_open.go",
			" && (MatchFile(state.Info, l.files[index]) == FileMatches)", "", "TestWalkFetchesEachFileOnceAndAhead"),
		"failed-read-ahead": {
			substitution{"internal/client/objectio/extent_reader.go", " || (x.isDone() && (x.err != nil))", ""},
			"./client", "TestFailedReadAheadIsRepeated",
		},
		"cache-checksum": {
			substitution{
				"internal/mount/chunkcache/cache.go",
				"(xxh3.Hash128Seed(destination, location.seed).Bytes() != [16]byte(record[checksumOffset:]))", "false",
			},
			"./internal/mount/chunkcache", "TestDamageCausesAMissUntilTheNextStore",
		},
	})
}
