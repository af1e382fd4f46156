package clustermap

import (
	"cmp"
	"maps"
	"slices"
)

type record[ID cmp.Ordered] interface {
	GetId() ID
	GetEpoch() uint64
}

// table is an immutable list of records, sorted by ID.
type table[ID cmp.Ordered, Record record[ID]] struct {
	records []Record
	// latest holds the records of the last update. No other record's epoch exceeds previousEpoch.
	latest        []Record
	previousEpoch uint64
}

func findRecord[ID cmp.Ordered, Record record[ID]](records []Record, id ID) (int, bool) {
	return slices.BinarySearchFunc(records, id, func(r Record, id ID) int { return cmp.Compare(r.GetId(), id) })
}

func (t *table[ID, Record]) get(id ID) (result Record) {
	index, isFound := findRecord(t.records, id)
	if isFound {
		return t.records[index]
	}
	return result
}

// isSharedWith takes constant time, since update copies the records.
func (t *table[ID, Record]) isSharedWith(other *table[ID, Record]) bool {
	return (len(t.records) == len(other.records)) && ((len(t.records) == 0) || (&t.records[0] == &other.records[0]))
}

// update returns the table with changes applied. viewEpoch is the epoch of the view that holds t.
func (t *table[ID, Record]) update(changes []Record, viewEpoch uint64) table[ID, Record] {
	if len(changes) == 0 {
		return *t
	}
	changes = slices.Clone(changes)
	slices.SortStableFunc(changes, func(a, b Record) int { return cmp.Compare(a.GetId(), b.GetId()) })
	records := slices.Clone(t.records)
	for _, change := range changes {
		if (len(records) == 0) || (records[len(records)-1].GetId() < change.GetId()) {
			records = append(records, change)
			continue
		}
		index, isFound := findRecord(records, change.GetId())
		if isFound {
			records[index] = change
		} else {
			records = slices.Insert(records, index, change)
		}
	}
	return table[ID, Record]{records: slices.Clip(records), latest: changes, previousEpoch: viewEpoch}
}

// listChanges returns the records that changed after afterEpoch, or all of them for epoch 0.
func (t *table[ID, Record]) listChanges(afterEpoch uint64) []Record {
	if afterEpoch == 0 {
		return slices.Clone(t.records)
	}
	candidates := t.records
	if afterEpoch >= t.previousEpoch {
		candidates = t.latest
	}
	var changes []Record
	for _, candidate := range candidates {
		if candidate.GetEpoch() > afterEpoch {
			changes = append(changes, candidate)
		}
	}
	return changes
}

type namedRecord[ID ~uint32] interface {
	GetId() ID
	GetName() string
}

// indexNames returns ids with each name mapped to the highest ID that has had it. It copies ids only to change it.
func indexNames[ID ~uint32, Record namedRecord[ID]](ids map[string]ID, changes []Record) map[string]ID {
	isCopied := false
	for _, change := range changes {
		if ids[change.GetName()] >= change.GetId() {
			continue
		}
		if !isCopied {
			original := ids
			ids = make(map[string]ID, len(original)+1)
			isCopied = true
			maps.Copy(ids, original)
		}
		ids[change.GetName()] = change.GetId()
	}
	return ids
}
