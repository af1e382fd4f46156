package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const testPrefix = "runs/4"

func newRunOperation(kind Kind, result Result, call, end int64) RunOperation {
	return RunOperation{Operation: Operation{Kind: kind, Result: result, Call: call, Return: end}, Prefix: testPrefix}
}

func newPublish(content string, result Result, call, end int64) RunOperation {
	publish := newRunOperation(Publish, result, call, end)
	publish.Content = content
	if result == PreconditionFailed {
		publish.StoredContents = []string{"a"}
	}
	return publish
}

func newRemoval(prefix string, result Result, call, end int64) RunOperation {
	removal := newRunOperation(Remove, result, call, end)
	removal.Prefix = prefix
	return removal
}

// newDownload describes a download that ends at call + 1.
func newDownload(result Result, state string, version uint64, call int64) RunOperation {
	download := newRunOperation(Download, result, call, call+1)
	download.States = []string{state}
	download.Version = version
	return download
}

// requireVerdict requires a violation of expected, or none if expected is empty.
func requireVerdict(t *testing.T, expected Promise, violation *Violation) {
	t.Helper()
	if expected == "" {
		require.Nil(t, violation)
		return
	}
	require.NotNil(t, violation)
	require.Equal(t, expected, violation.Promise, violation.Message)
}

func TestCheckRunFindsEachBrokenRule(t *testing.T) {
	published := newPublish("a", Committed, 1, 2)
	removed := newRemoval(testPrefix, Committed, 3, 4)
	found := newDownload(Found, "a", 0, 20)
	absent := newDownload(Absent, Unpublished, 0, 10)
	storedFile := newRunOperation(Get, Found, 10, 11)
	storedFile.StoredContents = []string{"a"}
	type operations = []RunOperation
	for name, test := range map[string]struct {
		expected    Promise
		isWriteOnce bool
		operations  operations
	}{
		"published": {operations: operations{published, found}},
		"published twice": {
			operations: operations{published, newPublish("a", Committed, 3, 4), found},
		},
		"late publish": {
			operations: operations{newPublish("a", Unknown, 1, 2), removed, absent, found},
		},
		"late removal": {
			operations: operations{published, newRemoval("runs", Unknown, 3, 4), absent},
		},
		"removal without effect": {
			operations: operations{published, newRemoval("runs", Unknown, 3, 4), found},
		},
		"other content afterward": {
			operations: operations{published, removed, newPublish("b", Committed, 5, 6)},
		},
		"conflict": {
			operations: operations{published, newPublish("b", PreconditionFailed, 5, 6)},
		},
		"file of a failed publish": {
			operations: operations{newPublish("a", Refused, 1, 2), removed, storedFile},
		},
		"removal during a download": {
			operations: operations{
				published, newRemoval(testPrefix, Committed, 3, 30), newDownload(Incomplete, Unpublished, 0, 10),
			},
		},
		"write-once conflict after a removal": {
			isWriteOnce: true, operations: operations{published, removed, newPublish("a", PreconditionFailed, 5, 6)},
		},

		"lost publish": {Runs, false, operations{published, absent}},
		"missing file": {
			Runs, false, operations{published, newDownload(Incomplete, Unpublished, 0, 10)},
		},
		"other content":        {Runs, false, operations{published, newDownload(Found, "b", 0, 10)}},
		"two winners":          {Runs, false, operations{published, newPublish("b", Committed, 1, 3)}},
		"refused publish":      {Runs, false, operations{newPublish("a", Refused, 1, 2), found}},
		"removed run returns":  {Runs, false, operations{published, removed, found}},
		"removal leaves files": {Runs, false, operations{published, removed, storedFile}},
		"unexplained conflict": {
			Runs, false, operations{published, removed, newPublish("b", PreconditionFailed, 5, 6)},
		},
		"second write-once manifest": {
			Runs, true, operations{published, removed, newPublish("a", Committed, 5, 6)},
		},
		"removal of a longer name": {
			Runs, false, operations{published, newRemoval("runs/42", Committed, 3, 4), absent},
		},
		"removal of a shorter name": {
			Runs, false, operations{published, newRemoval("run", Committed, 3, 4), absent},
		},
		"removal of a subdirectory": {
			Runs, false, operations{published, newRemoval(testPrefix+"/data", Committed, 3, 4), absent},
		},
		"earlier removal damages the run": {
			Runs, false,
			operations{published, newRemoval(testPrefix, Unknown, 3, 4), newPublish("a", Committed, 5, 6), absent},
		},
		"one manifest version lacks a file": {
			Runs, false,
			operations{
				published, newRemoval(testPrefix, Committed, 3, 30), newPublish("a", Committed, 4, 31),
				newDownload(Found, "a", 7, 5), newDownload(Incomplete, Unpublished, 0, 10),
				newDownload(Found, "a", 7, 20),
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := Run{Prefix: testPrefix, IsWriteOnce: test.isWriteOnce, Operations: test.operations}
			requireVerdict(t, test.expected, CheckRun(run, 0))
		})
	}
}
