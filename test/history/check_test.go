package history

import (
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/client"
)

// newOperation describes a call about write number id, whose size is also id.
func newOperation(kind Kind, result Result, id byte, version uint64, call, end int64) Operation {
	return Operation{
		Kind: kind, Result: result, WriteID: client.WriteID{id}, Size: int64(id), Version: version, Call: call,
		Return: end,
	}
}

func modifyOperation(operation Operation, modify func(*Operation)) Operation {
	modify(&operation)
	return operation
}

func TestCheckKeyNamesTheBrokenPromise(t *testing.T) {
	first := newOperation(Put, Committed, 1, 10, 1, 2)
	second := newOperation(Put, Committed, 2, 20, 3, 4)
	unknown := newOperation(Put, Unknown, 2, 0, 3, 4)
	resolved := newOperation(Resolve, Committed, 2, 20, 20, 21)
	setIfAbsent := func(o *Operation) { o.IfAbsent = true }
	failed := modifyOperation(newOperation(Put, PreconditionFailed, 3, 0, 5, 6), func(o *Operation) {
		o.IfAbsent = true
		o.PreviousVersion = 10
		o.HasPreviousVersion = true
	})
	for name, test := range map[string]struct {
		expected   Promise
		operations []Operation
	}{
		"late commit": {
			"",
			[]Operation{
				first, unknown, newOperation(Get, Found, 1, 10, 5, 6), newOperation(Get, Found, 2, 20, 7, 8), resolved,
			},
		},
		"failed condition":       {"", []Operation{first, failed}},
		"listing by size":        {"", []Operation{first, {Kind: List, Result: Found, Size: 1, Call: 5, Return: 6}}},
		"stale read":             {Linearizability, []Operation{first, second, newOperation(Get, Found, 1, 10, 5, 6)}},
		"stale failed condition": {Linearizability, []Operation{first, second, failed}},
		"reads go back": {
			Linearizability,
			[]Operation{
				first, unknown, newOperation(Get, Found, 2, 20, 5, 6), newOperation(Get, Found, 1, 10, 7, 8), resolved,
			},
		},
		"listing omits a key": {Linearizability, []Operation{first, newOperation(List, Absent, 0, 0, 5, 6)}},
		"version decreases":   {Linearizability, []Operation{first, newOperation(Put, Committed, 2, 5, 3, 4)}},
		"version repeats":     {Linearizability, []Operation{first, newOperation(Put, Committed, 2, 10, 3, 4)}},
		"wrong previous version": {Linearizability, []Operation{first, modifyOperation(second, func(o *Operation) {
			o.HasPreviousVersion = true
		})}},
		"early wait": {Linearizability,
			[]Operation{first, modifyOperation(newOperation(Wait, Found, 1, 10, 5, 6), func(o *Operation) {
				o.AfterVersion = 10
			})}},
		"two winners": {
			OneWinner, []Operation{modifyOperation(first, setIfAbsent), modifyOperation(second, setIfAbsent)},
		},
		"no winner": {OneWinner, []Operation{modifyOperation(failed, func(o *Operation) {
			o.PreviousVersion = 0
		})}},
		"two commits":           {ExactlyOnce, []Operation{first, newOperation(Put, Committed, 1, 20, 3, 4)}},
		"commit after abort":    {ExactlyOnce, []Operation{newOperation(Resolve, Aborted, 2, 0, 1, 2), second}},
		"abort without resolve": {ExactlyOnce, []Operation{newOperation(Put, Aborted, 1, 0, 1, 2)}},
		"refused but committed": {Refusal, []Operation{newOperation(Put, Refused, 2, 0, 3, 4), resolved}},
		"aborted but visible": {
			Integrity,
			[]Operation{unknown, newOperation(Resolve, Aborted, 2, 0, 5, 6), newOperation(Get, Found, 2, 20, 7, 8)},
		},
		"another put's content": {Integrity, []Operation{first, second, newOperation(Get, Found, 1, 20, 5, 6)}},
		"unresolved write":      {Undecided, []Operation{unknown}},
	} {
		t.Run(name, func(t *testing.T) {
			violation := CheckKey(test.operations, 0)
			if test.expected == "" {
				require.Nil(t, violation)
				return
			}
			require.NotNil(t, violation)
			require.Equal(t, test.expected, violation.Promise, violation.Message)
		})
	}
}

// plainRegister has none of the checker's search reductions. Its state is the last and the current version.
var plainRegister = porcupine.Model{
	Init: func() any { return [2]uint64{} },
	Step: func(current, input, _ any) (bool, any) {
		state := current.([2]uint64)
		operation := input.(Operation)
		switch operation.Kind {
		case Put:
			return operation.Version > state[0], [2]uint64{operation.Version, operation.Version}
		case Delete:
			return operation.Version > state[0], [2]uint64{operation.Version, 0}
		}
		return operation.Version == state[1], state
	},
}

func TestCheckKeyAgreesWithPlainRegister(t *testing.T) {
	verdictCounts := map[bool]int{}
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			var operations []Operation
			var steps []porcupine.Operation
			putIDs := []byte{0}
			for id := range byte(rapid.IntRange(1, 12).Draw(t, "count")) {
				call := int64(id)*4 + rapid.Int64Range(0, 12).Draw(t, "call")
				kind := rapid.SampledFrom([]Kind{Put, Delete, Get, Get}).Draw(t, "kind")
				operation := newOperation(
					kind, Committed, id+1, uint64(id+1), call, call+rapid.Int64Range(1, 30).Draw(t, "duration"),
				)
				switch kind {
				case Put:
					putIDs = append(putIDs, id+1)
				case Get:
					seenID := rapid.SampledFrom(append([]byte{0}, putIDs[max(len(putIDs)-2, 0):]...)).Draw(t, "seen")
					operation = newOperation(
						Get, map[bool]Result{true: Absent, false: Found}[seenID == 0], seenID, uint64(seenID), call,
						operation.Return,
					)
				}
				operations = append(operations, operation)
				steps = append(steps, porcupine.Operation{
					Input: operation, Call: operation.Call, Return: operation.Return,
				})
			}
			isLinearizable := porcupine.CheckOperations(plainRegister, steps)
			require.Equal(t, isLinearizable, CheckKey(operations, 0) == nil)
			verdictCounts[isLinearizable]++
		}
	})
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 100)
}

func TestCheckKeyDecidesHighlyConcurrentHistories(t *testing.T) {
	var operations []Operation
	for id := range byte(200) {
		operations = append(operations,
			newOperation([]Kind{Put, Delete}[id%2], Committed, id+1, uint64(id+1), int64(200-id), 1000),
			newOperation(Get, Found, id&^1+1, uint64(id&^1+1), int64(id), 1000),
			newOperation(Stat, Absent, 0, 0, int64(id), 1000))
	}
	require.Nil(t, CheckKey(operations, time.Minute))
	stale := append(slices.Clone(operations), newOperation(Get, Found, 199, 199, 1001, 1002))
	require.Equal(t, Linearizability, CheckKey(stale, time.Minute).Promise)
}

// A surge's first put may overlap thousands of reads on either side of it.
func TestCheckKeyNeedsLinearSearchForReadsAroundFirstPut(t *testing.T) {
	const readCount = 300
	const returnTime = 3 * readCount
	operations := []Operation{newOperation(Put, Committed, 1, 10, 0, returnTime)}
	for index := range int64(readCount) {
		operations = append(operations,
			newOperation(Get, Absent, 0, 0, 1+index, returnTime),
			newOperation(Get, Found, 1, 10, 1+readCount+index, returnTime))
	}
	// Porcupine allocates for each state that it visits.
	allocationCount := testing.AllocsPerRun(1, func() { require.Nil(t, CheckKey(operations, 0)) })
	require.Less(t, int(allocationCount), 50*len(operations))
}

func TestCheckKeyAppliesTheWriteOnceRule(t *testing.T) {
	newPut := func(result Result, id byte, version, previousVersion uint64, call int64) Operation {
		put := newOperation(Put, result, id, version, call, call+1)
		put.IsWriteOnce = true
		put.PreviousVersion = previousVersion
		put.HasPreviousVersion = true
		return put
	}
	first := newPut(Committed, 1, 10, 0, 3)
	deletion := newOperation(Delete, Committed, 2, 20, 7, 8)
	for name, test := range map[string]struct {
		put     Operation
		isLegal bool
	}{
		"failure before the first put": {newPut(PreconditionFailed, 3, 0, 0, 1), false},
		"failure before the delete":    {newPut(PreconditionFailed, 3, 0, 10, 5), true},
		"failure after the delete":     {newPut(PreconditionFailed, 3, 0, 0, 9), true},
		"commit before the delete":     {newPut(Committed, 3, 15, 10, 5), false},
		"commit after the delete":      {newPut(Committed, 3, 30, 0, 9), false},
	} {
		t.Run(name, func(t *testing.T) {
			violation := CheckKey([]Operation{first, deletion, test.put}, 0)
			if test.isLegal {
				require.Nil(t, violation)
				return
			}
			require.NotNil(t, violation)
			require.Equal(t, OneWinner, violation.Promise)
		})
	}
}

func requirePromise(t *testing.T, expected Promise, operations ...Operation) {
	t.Helper()
	violation := CheckKey(operations, 0)
	require.NotNil(t, violation)
	require.Equal(t, expected, violation.Promise, violation.Message)
}

func TestCheckKeyAcceptsOnlyIdenticalBytesForImmutableContent(t *testing.T) {
	for _, isWriteOnce := range []bool{false, true} {
		newPut := func(id, contentID byte) Operation {
			put := newOperation(Put, Committed, id, 10*uint64(id), 2*int64(id), 2*int64(id)+1)
			put.ContentID = client.WriteID{contentID}
			put.IsWriteOnce = isWriteOnce
			put.IsImmutable = !isWriteOnce && (id == 1)
			return put
		}
		failPut := func(put Operation, previousVersion uint64) Operation {
			put.Result = PreconditionFailed
			put.Version = 0
			put.PreviousVersion = previousVersion
			put.HasPreviousVersion = true
			return put
		}
		first := newPut(1, 1)
		identical := newPut(2, 1)
		different := newPut(4, 4)
		deletion := newOperation(Delete, Committed, 3, 30, 6, 7)
		require.Nil(t, CheckKey([]Operation{first, identical, failPut(different, 20)}, 0))
		require.Nil(t, CheckKey([]Operation{first, deletion, newPut(4, 1)}, 0))
		requirePromise(t, OneWinner, first, failPut(identical, 10))
		requirePromise(t, OneWinner, first, deletion, failPut(newPut(4, 1), 0))
		if isWriteOnce {
			requirePromise(t, OneWinner, first, identical, different)
			continue
		}
		require.Nil(t, CheckKey([]Operation{first, deletion, different}, 0))
		requirePromise(t, Immutability, first, different)
		requirePromise(t, Immutability, first, identical, different)
		requirePromise(t, OneWinner, identical, failPut(different, 20))
	}
}

func TestCheckKeyRequiresACommitBeforeEachEvent(t *testing.T) {
	put := newOperation(Put, Unknown, 1, 0, 3, 4)
	event := newOperation(Event, Reported, 1, 10, 7, 8)
	resolved := newOperation(Resolve, Committed, 1, 10, 20, 21)
	require.Nil(t, CheckKey([]Operation{put, newOperation(Get, Absent, 0, 0, 5, 6), event, resolved}, 0))
	requirePromise(t, Linearizability, put, event, newOperation(Get, Absent, 0, 0, 9, 10), resolved)
	requirePromise(t, Watch, put, event, newOperation(Resolve, Aborted, 1, 0, 20, 21))
	requirePromise(t, Watch, put, newOperation(Event, Reported, 2, 10, 7, 8), resolved)
	requirePromise(t, Watch, newOperation(Event, Reported, 1, 10, 1, 2), put, resolved)
}
