package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testRecovery = Recovery{CopyClock: 10, LossClock: 20, EndClock: 24}

func TestRecoveryLosesOnlyWritesAfterTheCopy(t *testing.T) {
	copied := newOperation(Put, Committed, 1, 100, 1, 2)
	lost := newOperation(Put, Committed, 2, 200, 11, 12)
	inDoubt := newOperation(Put, Unknown, 2, 0, 11, 12)
	aborted := newOperation(Resolve, Aborted, 2, 0, 13, 14)
	readsCopied := newOperation(Get, Found, 1, 100, 31, 32)
	readsLost := newOperation(Get, Found, 2, 200, 25, 26)
	absent := newOperation(Get, Absent, 0, 0, 31, 32)
	type operations = []Operation
	for name, test := range map[string]struct {
		expected   Promise
		operations operations
	}{
		"lost overwrite": {"", operations{copied, lost, readsCopied}},
		"kept overwrite": {"", operations{copied, lost, readsLost}},
		"lost first put": {"", operations{lost, absent}},
		"kept delete": {
			"", operations{copied, newOperation(Delete, Committed, 2, 200, 11, 12), absent},
		},
		"delete in doubt": {
			"", operations{copied, newOperation(Delete, Unknown, 2, 0, 11, 12), absent},
		},
		"copied put is lost": {Durability, operations{copied, absent}},
		"copied overwrite is lost": {
			Durability, operations{copied, newOperation(Put, Committed, 2, 200, 3, 4), readsCopied},
		},
		"copied delete is lost": {
			Durability, operations{copied, newOperation(Delete, Committed, 2, 200, 3, 4), readsCopied},
		},
		"later put is lost": {
			Durability, operations{copied, newOperation(Put, Committed, 3, 300, 21, 22), readsCopied},
		},
		"kept put disappears": {Durability, operations{copied, lost, readsLost, readsCopied}},
		"stale read before the loss": {
			Durability, operations{copied, lost, newOperation(Get, Found, 1, 100, 13, 14)},
		},
		"aborted delete takes effect": {
			Durability, operations{copied, newOperation(Delete, Unknown, 2, 0, 11, 12), aborted, absent},
		},
		"aborted put appears": {ExactlyOnce, operations{inDoubt, aborted, readsLost}},
		"lost put is aborted": {ExactlyOnce, operations{lost, newOperation(Resolve, Aborted, 2, 0, 21, 22)}},
		"refused put appears": {Refusal, operations{newOperation(Put, Refused, 2, 0, 11, 12), readsLost}},
		"version repeats": {
			Linearizability, operations{lost, newOperation(Put, Committed, 3, 200, 21, 22)},
		},
		"version decreases": {
			Linearizability, operations{lost, newOperation(Put, Committed, 3, 150, 21, 22)},
		},
		"unknown object": {Integrity, operations{copied, readsLost}},
	} {
		t.Run(name, func(t *testing.T) { requireVerdict(t, test.expected, testRecovery.CheckKey(test.operations)) })
	}

	unverified := testRecovery
	unverified.AcceptsUnverifiedWrites = true
	require.Nil(t, unverified.CheckKey(operations{inDoubt, aborted, readsLost}))

	require.True(t, testRecovery.MayHaveReclaimed(operations{copied, lost}, copied.Version))
	require.False(t, testRecovery.MayHaveReclaimed(operations{copied, lost}, lost.Version))
	require.False(t, testRecovery.MayHaveReclaimed(operations{copied}, copied.Version))
}

func TestRecoveryLosesOnlyRunsAfterTheCopy(t *testing.T) {
	copied := newPublish("a", Committed, 1, 2)
	lost := newPublish("a", Committed, 11, 12)
	found := newDownload(Found, "a", 7, 25)
	absent := newDownload(Absent, Unpublished, 0, 30)
	incomplete := newDownload(Incomplete, Unpublished, 0, 30)
	type operations = []RunOperation
	for name, test := range map[string]struct {
		expected   Promise
		operations operations
	}{
		"lost publish":     {"", operations{lost, newDownload(Found, "a", 7, 13), absent}},
		"renamed manifest": {"", operations{lost, found, absent}},
		"restored file": {
			"",
			operations{
				lost, newDownload(Found, "a", 7, 21), newDownload(Incomplete, Unpublished, 0, 23),
				newPublish("a", Committed, 21, 24), found,
			},
		},
		"absent manifest returns": {
			Runs,
			operations{
				lost, newDownload(Found, "a", 7, 21), newDownload(Absent, Unpublished, 0, 23),
				newPublish("a", Committed, 21, 24), found,
			},
		},
		"file is missing after the check": {
			Runs,
			operations{
				lost, newDownload(Found, "a", 7, 21), incomplete, newPublish("a", Committed, 29, 34),
				newDownload(Found, "a", 7, 35),
			},
		},
		"lost removal":           {"", operations{copied, newRemoval(testPrefix, Committed, 11, 12), found}},
		"copied publish is lost": {Runs, operations{copied, absent}},
		"later publish is lost":  {Runs, operations{lost, newPublish("a", Committed, 21, 22), absent}},
		"copied removal is lost": {Runs, operations{copied, newRemoval(testPrefix, Committed, 3, 4), found}},
		"manifest lacks a file":  {Runs, operations{lost, found, incomplete, newDownload(Found, "a", 7, 35)}},
	} {
		t.Run(name, func(t *testing.T) {
			run := Run{Prefix: testPrefix, Operations: testRecovery.ConvertRunHistory(test.operations)}
			requireVerdict(t, test.expected, CheckRun(run, 0))
		})
	}
}

// All operations return before CopyClock, so the recovery excuses none.
func TestRecoveryExcusesNoMissingFileBeforeTheCopy(t *testing.T) {
	recovery := Recovery{CopyClock: 100, LossClock: 200, EndClock: 240}
	operations := []RunOperation{
		newPublish("a", Committed, 1, 2), newDownload(Found, "a", 7, 5), newRemoval(testPrefix, Committed, 4, 30),
		newPublish("a", Committed, 4, 30), newDownload(Incomplete, Unpublished, 0, 10), newDownload(Found, "a", 7, 15),
	}
	requireVerdict(t, Runs, CheckRun(Run{Prefix: testPrefix, Operations: operations}, 0))
	requireVerdict(t, Runs, CheckRun(Run{Prefix: testPrefix, Operations: recovery.ConvertRunHistory(operations)}, 0))
}
