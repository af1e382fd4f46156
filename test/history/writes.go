package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/client"
)

// mergeWrites returns one operation for each write ID that was committed or failed its precondition.
func mergeWrites(operations []Operation) ([]Operation, *Violation) {
	var writeIDs []client.WriteID
	callsByID := map[client.WriteID][]Operation{}
	for _, operation := range operations {
		if operation.Kind != Put && operation.Kind != Delete && operation.Kind != Resolve {
			continue
		}
		if callsByID[operation.WriteID] == nil {
			writeIDs = append(writeIDs, operation.WriteID)
		}
		callsByID[operation.WriteID] = append(callsByID[operation.WriteID], operation)
	}
	var writes []Operation
	for _, writeID := range writeIDs {
		write, violation := mergeCalls(callsByID[writeID])
		if violation != nil {
			return nil, violation
		}
		if write.Result != Aborted {
			writes = append(writes, write)
		}
	}
	return writes, nil
}

// mergeCalls combines the tries and resolves of one write ID. The write takes effect
// after the call of the first try that was not refused, and before the first reply with its outcome.
func mergeCalls(calls []Operation) (Operation, *Violation) {
	write := Operation{WriteID: calls[0].WriteID, Result: Unknown, Call: math.MaxInt64, Return: math.MaxInt64}
	for _, call := range calls {
		if call.Kind != Resolve && call.Result != Refused {
			write.Kind = call.Kind
			write.Size = call.Size
			write.IfAbsent = call.IfAbsent
			write.IfVersion = call.IfVersion
			write.IsWriteOnce = call.IsWriteOnce
			write.IsImmutable = call.IsImmutable
			write.ContentID = call.ContentID
			write.Call = min(write.Call, call.Call)
		}
		if !call.Result.IsDefinite() {
			continue
		}
		if write.Result != Unknown && (write.Result != call.Result || write.Version != call.Version ||
			(write.HasPreviousVersion && call.HasPreviousVersion && write.PreviousVersion != call.PreviousVersion)) {
			return write, NewViolation(ExactlyOnce,
				"write ID %s has two outcomes: %s (version %d, previous %d) and %s (version %d, previous %d)",
				write.WriteID, write.Result, write.Version, write.PreviousVersion, call.Result, call.Version,
				call.PreviousVersion)
		}
		write.Result = call.Result
		write.Version = call.Version
		write.Return = min(write.Return, call.Return)
		if call.HasPreviousVersion {
			write.PreviousVersion = call.PreviousVersion
			write.HasPreviousVersion = true
		}
	}
	switch {
	case write.Result == Unknown || (write.Result == PreconditionFailed && !write.HasPreviousVersion):
		return write, NewViolation(Undecided, "write ID %s was never resolved", write.WriteID)
	case write.Result == Aborted && !slices.ContainsFunc(calls, func(call Operation) bool {
		return call.Kind == Resolve && call.Call < write.Return
	}):
		return write, NewViolation(ExactlyOnce, "write ID %s was aborted without a resolve", write.WriteID)
	case write.Result != Aborted && write.Call > write.Return:
		return write, NewViolation(
			Refusal, "write ID %s has the outcome %s, but every try until then was refused", write.WriteID,
			write.Result,
		)
	}
	return write, nil
}

func isConditionMet(write Operation, currentVersion uint64) bool {
	return (!write.IfAbsent || currentVersion == 0) && (write.IfVersion == 0 || write.IfVersion == currentVersion)
}

// isFailureJustified reports whether a write's condition or immutable content explains its failed precondition.
func isFailureJustified(failed Operation, commits []Operation) bool {
	return !isConditionMet(failed, failed.PreviousVersion) || (isPut(failed) && conflictsWithContent(failed, commits))
}

// orderCommits returns the committed writes by version, and checks each against its predecessor.
func orderCommits(writes []Operation) ([]Operation, *Violation) {
	commits := slices.DeleteFunc(slices.Clone(writes), func(write Operation) bool { return write.Result != Committed })
	slices.SortFunc(commits, func(a, b Operation) int { return cmp.Compare(a.Version, b.Version) })
	var lastVersion, currentVersion uint64
	for _, commit := range commits {
		switch {
		case commit.Version == lastVersion:
			return nil, NewViolation(
				Linearizability, "write ID %s got version %d, which is not unique", commit.WriteID, commit.Version,
			)
		case !isConditionMet(commit, currentVersion):
			return nil, NewViolation(OneWinner,
				"write ID %s (if_absent %t, if_version %d) committed version %d over version %d",
				commit.WriteID, commit.IfAbsent, commit.IfVersion, commit.Version, currentVersion)
		case commit.HasPreviousVersion && commit.PreviousVersion != currentVersion:
			return nil, NewViolation(
				Linearizability, "version %d replaced version %d, expected %d", commit.Version, commit.PreviousVersion,
				currentVersion,
			)
		}
		lastVersion, currentVersion = commit.Version, commit.Version
		if commit.Kind == Delete {
			currentVersion = 0
		}
	}
	return commits, checkImmutability(commits)
}
