package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// absentIndex stands in for a commit's index in an observation of an absent key.
const absentIndex = -1

// observation is a reply that shows the key's state: a read, or a failed precondition.
type observation struct {
	Operation
	// commitIndex is the position of the observed put among the commits, or absentIndex.
	commitIndex int
}

// CheckKey checks the complete history of a key that was absent at first, and returns the
// first violation or nil. Every write ID must have been resolved. A timeout of 0 is unlimited.
func CheckKey(operations []Operation, timeout time.Duration) *Violation {
	writes, violation := mergeWrites(operations)
	if violation != nil {
		return violation
	}
	commits, violation := orderCommits(writes)
	if violation != nil {
		return violation
	}
	violation = applyEvents(commits, operations)
	if violation != nil {
		return violation
	}
	var observations []observation
	for _, write := range writes {
		if write.Result != PreconditionFailed {
			continue
		}
		if !isFailureJustified(write, commits) {
			return NewViolation(
				OneWinner, "write ID %s failed a condition that version %d meets", write.WriteID, write.PreviousVersion,
			)
		}
		write.Version = write.PreviousVersion
		observations = append(observations, observation{Operation: write})
	}
	for _, operation := range operations {
		if operation.Result == Found || operation.Result == Absent {
			observations = append(observations, observation{Operation: operation})
		}
	}
	for index := range observations {
		violation := observations[index].findCommit(commits)
		if violation != nil {
			return violation
		}
	}
	return checkOrder(commits, observations, timeout)
}

// findCommit sets commitIndex, and checks that the reply describes that put.
func (o *observation) findCommit(commits []Operation) *Violation {
	o.commitIndex = absentIndex
	if o.Result != Found && o.Version == 0 {
		return nil
	}
	o.commitIndex = slices.IndexFunc(commits, func(commit Operation) bool {
		return commit.Kind == Put && (commit.Version == o.Version || (o.Version == 0 && commit.Size == o.Size))
	})
	if o.commitIndex < 0 {
		return NewViolation(
			Integrity, "%s saw version %d (write ID %s, %d bytes), which no put committed", o.Kind, o.Version,
			o.WriteID, o.Size,
		)
	}
	commit := commits[o.commitIndex]
	switch {
	case o.Result == Found && (o.Size != commit.Size || (!o.WriteID.IsZero() && o.WriteID != commit.WriteID)):
		return NewViolation(
			Integrity, "%s saw version %d with write ID %s and %d bytes, expected %s and %d", o.Kind, o.Version,
			o.WriteID, o.Size, commit.WriteID, commit.Size,
		)
	case commit.Version <= o.AfterVersion:
		return NewViolation(
			Linearizability, "a wait for a version above %d returned version %d", o.AfterVersion, commit.Version,
		)
	}
	return nil
}

// The model is a register whose writes happen in the order of their versions. Observations of
// one state commute, so it accepts them only in the order of their calls, and a put's successor
// only after all of them. That excludes no linearizable history and keeps the search polynomial.
type (
	registerState struct{ commitCount, foundCount, absentCount int }
	registerStep  struct {
		isCommit bool
		// rank counts the earlier observations with the same commitIndex.
		commitIndex, rank int
	}
)

// countRequiredAbsences returns, for each commit, how many observations of an absent key must precede it: those up
// to the last one that returned before the next delete was called. observations must be sorted by Call.
// Without that bound, the search would try a put before each of them, followed by all observations of that put.
func countRequiredAbsences(commits []Operation, observations []observation) []int {
	absences := slices.DeleteFunc(slices.Clone(observations), func(observed observation) bool {
		return observed.commitIndex != absentIndex
	})
	requiredCounts := make([]int, len(commits))
	requiredCount := len(absences)
	for index, commit := range slices.Backward(commits) {
		for (commit.Kind == Delete) && (requiredCount > 0) && (absences[requiredCount-1].Return >= commit.Call) {
			requiredCount--
		}
		requiredCounts[index] = requiredCount
	}
	return requiredCounts
}

func checkOrder(commits []Operation, observations []observation, timeout time.Duration) *Violation {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.Call, b.Call) })
	steps := make([]porcupine.Operation, 0, len(commits)+len(observations))
	observationCounts := map[int]int{}
	for _, observed := range observations {
		step := registerStep{commitIndex: observed.commitIndex, rank: observationCounts[observed.commitIndex]}
		steps = append(steps, porcupine.Operation{Input: step, Call: observed.Call, Return: observed.Return})
		observationCounts[observed.commitIndex]++
	}
	for index, commit := range commits {
		steps = append(steps, porcupine.Operation{
			Input: registerStep{isCommit: true, commitIndex: index}, Call: commit.Call, Return: commit.Return,
		})
	}
	requiredAbsenceCounts := countRequiredAbsences(commits, observations)
	var reachedVersion uint64
	model := porcupine.Model{
		Init: func() any { return registerState{} },
		Step: func(current, input, _ any) (bool, any) {
			state := current.(registerState)
			step := input.(registerStep)
			lastIndex := state.commitCount - 1
			isAbsent := lastIndex < 0 || commits[lastIndex].Kind == Delete
			switch {
			case step.isCommit && (state.absentCount < requiredAbsenceCounts[step.commitIndex]):
				return false, nil
			case step.isCommit && step.commitIndex == state.commitCount &&
				(isAbsent || state.foundCount == observationCounts[lastIndex]):
				state.commitCount++
				state.foundCount = 0
				reachedVersion = max(reachedVersion, commits[step.commitIndex].Version)
			case !step.isCommit && isAbsent && step.commitIndex == absentIndex && step.rank == state.absentCount:
				state.absentCount++
			case !step.isCommit && !isAbsent && step.commitIndex == lastIndex && step.rank == state.foundCount:
				state.foundCount++
			default:
				return false, nil
			}
			return true, state
		},
	}
	switch porcupine.CheckOperationsTimeout(model, steps, timeout) {
	case porcupine.Illegal:
		return NewViolation(
			Linearizability, "no order of the %d operations explains their replies; the longest ends at version %d",
			len(steps), reachedVersion,
		)
	case porcupine.Unknown:
		return NewViolation(
			Undecided, "the linearizability check of %d operations exceeded its timeout of %s", len(steps), timeout,
		)
	}
	return nil
}
