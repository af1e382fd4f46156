package history

import "slices"

// applyEvents requires a committed put for each Event. That put must take effect before the event's Return,
// so that no later read gets an older state.
func applyEvents(commits, operations []Operation) *Violation {
	for _, event := range operations {
		if event.Kind != Event {
			continue
		}
		index := slices.IndexFunc(commits, func(commit Operation) bool {
			return isPut(commit) && (commit.Version == event.Version) &&
				(commit.WriteID == event.WriteID) && (commit.Size == event.Size)
		})
		if (index < 0) || (event.Return < commits[index].Call) {
			return NewViolation(Watch, "%s reported version %d (write ID %s, %d bytes), which no put had committed",
				event.Client, event.Version, event.WriteID, event.Size)
		}
		commits[index].Return = min(commits[index].Return, event.Return)
	}
	return nil
}

// ListCommittedPuts returns one operation for each committed put of a history that CheckKey accepts.
func ListCommittedPuts(operations []Operation) []Operation {
	writes, _ := mergeWrites(operations) // CheckKey reports the violation.
	return slices.DeleteFunc(writes, func(write Operation) bool { return !isPut(write) || (write.Result != Committed) })
}
