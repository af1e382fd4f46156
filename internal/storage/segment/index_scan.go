package segment

import (
	"bytes"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// visitPageSize is large, because each page also iterates over all rows in memory.
const visitPageSize = 32 << 10

type indexRow[Value rowValue] struct {
	id    protocol.FragmentID
	value Value
}

// tableScanner reads a table together with its changes in memory.
type tableScanner[Value rowValue] struct {
	index     *index
	keyPrefix byte
	parse     func([]byte) (Value, bool)
	// frozen and recent point to fields of index.
	frozen, recent *changeSet[Value]
}

func (x *index) scanEntries(start []byte, limit int) ([]indexRow[entry], []byte, error) {
	return tableScanner[entry]{x, fragmentKeyPrefix, parseEntry, &x.frozen, &x.recent}.scanPage(start, limit)
}

func (x *index) scanUnconfirmed(start []byte, limit int) ([]indexRow[Uptime], []byte, error) {
	scanner := tableScanner[Uptime]{x, unconfirmedKeyPrefix, parseUptime, &x.frozenUnconfirmed, &x.recentUnconfirmed}
	return scanner.scanPage(start, limit)
}

// visitRows visits a whole table, a page at a time, until visit fails.
func visitRows[Value rowValue](
	scanPage func(start []byte, limit int) ([]indexRow[Value], []byte, error), visit func(indexRow[Value]) error,
) error {
	var cursor []byte
	for {
		rows, next, err := scanPage(cursor, visitPageSize)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(rows[i])
		}
		if err != nil || next == nil {
			return err
		}
		cursor = next
	}
}

// scanPage returns up to limit rows from start on, in order, and the start of the next page,
// which is nil after the last. Each row that exists throughout a pass is returned once.
func (s tableScanner[Value]) scanPage(start []byte, limit int) (rows []indexRow[Value], next []byte, err error) {
	for isMerged := false; !isMerged; {
		s.index.mutex.RLock()
		checkpointCount := s.index.checkpointCount
		s.index.mutex.RUnlock()
		rows, next, err = s.readRows(start, limit)
		if err != nil {
			return nil, nil, err
		}
		rows, isMerged = s.mergeChanges(rows, start, next, checkpointCount)
	}
	s.index.store.scannedRowCount.Add(uint64(len(rows)))
	slices.SortFunc(rows, func(a, b indexRow[Value]) int { return bytes.Compare(a.id[:], b.id[:]) })
	if len(rows) > limit {
		return rows[:limit], slices.Clone(rows[limit].id[:]), nil
	}
	return rows, next, nil
}

// readRows is scanPage without the changes in memory.
func (s tableScanner[Value]) readRows(start []byte, limit int) (rows []indexRow[Value], next []byte, err error) {
	lower := append([]byte{s.keyPrefix}, start...)
	err = s.index.getDatabase().scan(lower, []byte{s.keyPrefix + 1}, func(key, encoded []byte) (bool, error) {
		value, isValid := s.parse(encoded)
		if !isValid || len(key) != 1+protocol.FragmentIDSize {
			return false, newRowError(key)
		}
		if len(rows) == limit {
			next = slices.Clone(key[1:])
			return false, nil
		}
		rows = append(rows, indexRow[Value]{protocol.FragmentID(key[1:]), value})
		return true, nil
	})
	return rows, next, err
}

// mergeChanges applies the changes in [start, end) to rows from the database; a nil end is unbounded.
// It fails if a checkpoint has moved changes out of memory since checkpointCount.
func (s tableScanner[Value]) mergeChanges(
	rows []indexRow[Value], start, end []byte, checkpointCount uint64,
) ([]indexRow[Value], bool) {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	for _, changes := range [...]changeSet[Value]{*s.frozen, *s.recent} {
		rows = slices.DeleteFunc(rows, func(older indexRow[Value]) bool {
			_, hasChanged := changes.getRow(older.id)
			return hasChanged
		})
		for id, value := range changes.rows {
			isInRange := bytes.Compare(id[:], start) >= 0 && (end == nil || bytes.Compare(id[:], end) < 0)
			if isInRange {
				rows = append(rows, indexRow[Value]{id, value})
			}
		}
	}
	return rows, checkpointCount == s.index.checkpointCount
}
