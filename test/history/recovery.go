package history

import (
	"slices"

	"github.com/curlew-genomics/cpstore/client"
)

// Recovery is the loss of a metadata majority, after which each group continues from a copy.
// Its clocks are readings of the counter of Operation.Call.
type Recovery struct {
	// Each copy has the writes that had returned at CopyClock. The lost servers had stopped at LossClock.
	CopyClock, LossClock int64
	// EndClock follows the check of the runs.
	EndClock int64
	// AcceptsUnverifiedWrites means that the operator has allowed aborted writes to commit.
	AcceptsUnverifiedWrites bool
}

// MayLose reports whether the copies may lack what operation has written or seen.
func (r Recovery) MayLose(operation Operation) bool {
	return (operation.Call < r.LossClock) && ((operation.Return > r.CopyClock) || (operation.Result == Unknown))
}

// MayHaveReclaimed reports whether a lost write may have freed the fragments of a version of the key of operations.
func (r Recovery) MayHaveReclaimed(operations []Operation, version uint64) bool {
	return r.AcceptsUnverifiedWrites || slices.ContainsFunc(operations, func(write Operation) bool {
		mayFollow := (write.Result == Unknown) || ((write.Result == Committed) && (write.Version > version))
		return ((write.Kind == Put) || (write.Kind == Delete)) && mayFollow && r.MayLose(write)
	})
}

// ConvertRunHistory returns a history for CheckRun that claims nothing which the recovery may have undone.
func (r Recovery) ConvertRunHistory(operations []RunOperation) (converted []RunOperation) {
	for _, operation := range operations {
		isWrite := (operation.Kind == Publish) || (operation.Kind == Remove)
		switch {
		case !r.MayLose(operation.Operation):
		case !isWrite:
			continue
		case (operation.Result == Committed) || (operation.Result == Unknown):
			operation.Result = Unknown
		}
		if r.MayLose(operation.Operation) {
			operation.Version = 0
		}
		// A publish may restore a lost file of a manifest that the recovery has only hidden so far.
		operation.mayLackRestoredFile = (operation.Result == Incomplete) &&
			(operation.Call >= r.LossClock) && (operation.Call < r.EndClock)
		converted = append(converted, operation)
		if (operation.Kind == Publish) && r.MayLose(operation.Operation) {
			// A surviving shard may have shown the manifest before the recovery renamed it for a lost file.
			renaming := Operation{Kind: Remove, Result: Unknown, Call: r.LossClock, Return: r.LossClock}
			converted = append(converted, RunOperation{Operation: renaming, Prefix: operation.Prefix})
		}
	}
	return converted
}

// CheckKey checks the history of a key across the recovery, and returns the first violation of
// docs/internals/recovery.md or nil. The key was absent at first. Each write ID has one try, and any number of
// resolves.
func (r Recovery) CheckKey(operations []Operation) *Violation {
	writes := map[client.WriteID]Operation{}
	for _, operation := range operations {
		if (operation.Kind == Put) || (operation.Kind == Delete) {
			writes[operation.WriteID] = operation
		}
	}
	for _, later := range operations {
		violation := r.checkOrigin(later, writes)
		for index := 0; (violation == nil) && (index < len(operations)); index++ {
			violation = r.checkPair(operations[index], later, writes)
		}
		if violation != nil {
			return violation
		}
	}
	return r.checkAbsences(operations, writes)
}

func showsVersion(operation Operation) bool {
	return (operation.Result == Committed) || (operation.Result == Found)
}

// checkOrigin requires that a version comes from a write that was not refused.
func (Recovery) checkOrigin(operation Operation, writes map[client.WriteID]Operation) *Violation {
	write, isKnown := writes[operation.WriteID]
	switch {
	case !showsVersion(operation):
	case !isKnown || ((operation.Result == Found) && ((write.Kind != Put) || (write.Size != operation.Size))):
		return NewViolation(Integrity, "%s saw version %d (write ID %s, %d bytes), which no put wrote",
			operation.Kind, operation.Version, operation.WriteID, operation.Size)
	case write.Result == Refused:
		return NewViolation(Refusal, "the refused write ID %s has version %d", write.WriteID, operation.Version)
	}
	return nil
}

// isBinding reports whether a read must reflect what earlier has shown.
func (r Recovery) isBinding(earlier, read Operation) bool {
	return showsVersion(earlier) && (earlier.Return < read.Call) && (!r.MayLose(earlier) || (read.Return < r.LossClock))
}

// getOutcome returns the outcome of the reply's write ID, which a read that has found it shows too.
func getOutcome(reply Operation) Result {
	if reply.Result == Found {
		return Committed
	}
	return reply.Result
}

func (r Recovery) checkPair(first, second Operation, writes map[client.WriteID]Operation) *Violation {
	if !first.Result.IsDefinite() || !second.Result.IsDefinite() || first.WriteID.IsZero() || second.WriteID.IsZero() {
		return nil
	}
	if first.WriteID == second.WriteID {
		isSame := (getOutcome(first) == getOutcome(second)) && (first.Version == second.Version)
		isExcused := r.AcceptsUnverifiedWrites && r.MayLose(writes[first.WriteID])
		if !isSame && !isExcused {
			return NewViolation(ExactlyOnce, "write ID %s has two outcomes: %s (version %d) and %s (version %d)",
				first.WriteID, getOutcome(first), first.Version, getOutcome(second), second.Version)
		}
		return nil
	}
	if !showsVersion(first) || !showsVersion(second) {
		return nil
	}
	isLaterWrite := first.Return < writes[second.WriteID].Call
	switch {
	case (first.Version == second.Version) || (isLaterWrite && (second.Version < first.Version)):
		return NewViolation(Linearizability, "write ID %s got version %d after write ID %s had got version %d",
			second.WriteID, second.Version, first.WriteID, first.Version)
	case (second.Result == Found) && r.isBinding(first, second) && (second.Version < first.Version):
		return NewViolation(Durability, "%s (call %d) saw version %d after version %d, which the copy had to keep",
			second.Kind, second.Call, second.Version, first.Version)
	}
	return nil
}

// checkAbsences requires that a delete may have followed the latest version that a read of an absent key must reflect.
func (r Recovery) checkAbsences(operations []Operation, writes map[client.WriteID]Operation) *Violation {
	outcomes := map[client.WriteID]Operation{}
	for _, operation := range operations {
		if operation.Result.IsDefinite() {
			outcomes[operation.WriteID] = operation
		}
	}
	for _, read := range operations {
		if read.Result != Absent {
			continue
		}
		var minVersion uint64
		for _, earlier := range operations {
			if r.isBinding(earlier, read) {
				minVersion = max(minVersion, earlier.Version)
			}
		}
		isExplained := minVersion == 0
		for _, write := range writes {
			outcome, isDecided := outcomes[write.WriteID]
			isInDoubt := (!isDecided && (write.Result != Refused)) || (r.AcceptsUnverifiedWrites && r.MayLose(write))
			mayFollow := isInDoubt || ((outcome.Result == Committed) && (outcome.Version >= minVersion))
			isExplained = isExplained || ((write.Kind == Delete) && (write.Call < read.Return) && mayFollow)
		}
		if !isExplained {
			return NewViolation(Durability, "%s (call %d) found no object after version %d, which the copy had to keep",
				read.Kind, read.Call, minVersion)
		}
	}
	return nil
}
