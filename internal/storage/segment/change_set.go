package segment

import "github.com/curlew-genomics/cpstore/internal/protocol"

// rowValue is the value in a table that is keyed by fragment ID. Its zero value is absent.
type rowValue interface{ isPresent() bool }

// changeSet holds the changes to one table that the database lacks. The zero changeSet is empty and read-only.
//
// Deletions are stored separately so that a scan does not iterate over them: between two checkpoints, the
// unconfirmed table has one for nearly every written fragment. Invariant: no ID is in both maps.
type changeSet[Value rowValue] struct {
	rows       map[protocol.FragmentID]Value
	deletedIDs map[protocol.FragmentID]struct{}
}

func newChangeSet[Value rowValue]() changeSet[Value] {
	return changeSet[Value]{rows: map[protocol.FragmentID]Value{}, deletedIDs: map[protocol.FragmentID]struct{}{}}
}

// getRow returns an absent value for a deleted row.
func (s changeSet[Value]) getRow(id protocol.FragmentID) (value Value, hasChanged bool) {
	value, hasChanged = s.rows[id]
	if !hasChanged {
		_, hasChanged = s.deletedIDs[id]
	}
	return value, hasChanged
}

// setRow deletes the row if value is absent.
func (s changeSet[Value]) setRow(id protocol.FragmentID, value Value) {
	if value.isPresent() {
		s.rows[id] = value
		delete(s.deletedIDs, id)
	} else {
		s.deletedIDs[id] = struct{}{}
		delete(s.rows, id)
	}
}

func (s changeSet[Value]) countChanges() int { return len(s.rows) + len(s.deletedIDs) }
