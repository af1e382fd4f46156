package shard

// Pebble keeps a tombstone for each deleted row until a compaction, which only further writes trigger. An iterator
// steps over each of them, so after a mass deletion a listing of one key can cost as much as one of all deleted keys.
// Listings therefore record where they met tombstones, and the server compacts those ranges.

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minRangeStepCount is the number of internal steps from which one move of an iterator is recorded.
	minRangeStepCount = 32
	// maxTombstoneRangeCount bounds the recorded ranges. Listings find the others again.
	maxTombstoneRangeCount = 4096
)

// TombstoneRanges holds the key ranges in which listings have stepped over tombstones.
// It is safe for concurrent use, and its zero value is empty.
type TombstoneRanges struct {
	mutex sync.Mutex
	// ends maps the start of each range to its end.
	ends map[string]string
	// stepCount is cumulative, and includes the ranges above maxTombstoneRangeCount.
	stepCount uint64
}

func (t *TombstoneRanges) addRange(start, end []byte, stepCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stepCount += uint64(stepCount)
	if t.ends == nil {
		t.ends = map[string]string{}
	}
	if len(t.ends) < maxTombstoneRangeCount {
		t.ends[string(start)] = max(t.ends[string(start)], string(end))
	}
}

// GetSkippedRowCount returns how many deleted or replaced rows listings have stepped over in runs.
func (t *TombstoneRanges) GetSkippedRowCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.stepCount
}

// TakeRanges returns the ranges of the rows that were skipped since the previous call.
func (t *TombstoneRanges) TakeRanges() (ranges []pebble.KeyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start, end := range t.ends {
		ranges = append(ranges, pebble.KeyRange{Start: []byte(start), End: []byte(end)})
	}
	t.ends = nil
	return ranges
}

// listingIterator is a forward iterator that records the runs of tombstones between its positions.
// It must move only through SeekGE and NextPrefix.
type listingIterator struct {
	*pebble.Iterator
	tombstones *TombstoneRanges
	lowerBound string
	upperBound []byte
	// moveStartKey is where the present move began, and stepCount the internal steps before it.
	moveStartKey []byte
	stepCount    int
	// err is the first failed move. Pebble keeps only the error since the last seek.
	err error
}

// Close releases the iterator and returns its first error.
func (i *listingIterator) Close() error { return cmp.Or(i.err, i.Iterator.Close()) }

// setPrefix makes the iterator an unpositioned one over the rows whose keys begin with prefix.
func (i *listingIterator) setPrefix(prefix rowKey) {
	i.lowerBound, i.upperBound = string(prefix), prefix.computeEnd()
	i.SetBounds(prefix, i.upperBound)
}

func (i *listingIterator) SeekGE(key []byte) bool {
	i.moveStartKey = append(i.moveStartKey[:0], max(string(key), i.lowerBound)...)
	return i.finishMove(i.Iterator.SeekGE(key))
}

func (i *listingIterator) NextPrefix() bool {
	i.moveStartKey = append(i.moveStartKey[:0], i.Key()...)
	return i.finishMove(i.Iterator.NextPrefix())
}

// finishMove returns isValid.
func (i *listingIterator) finishMove(isValid bool) bool {
	if !isValid {
		i.err = cmp.Or(i.err, i.Error())
	}
	moveStepCount := i.Stats().ForwardStepCount[pebble.InternalIterCall] - i.stepCount
	i.stepCount += moveStepCount
	if moveStepCount < minRangeStepCount {
		return isValid
	}
	end := i.upperBound
	if isValid {
		end = i.Key()
	}
	i.tombstones.addRange(i.moveStartKey, end, moveStepCount)
	return isValid
}

// newListingIterator returns an unpositioned iterator over the rows whose keys begin with prefix.
func (s *Shard) newListingIterator(db pebble.Reader, prefix rowKey) (*listingIterator, error) {
	end := prefix.computeEnd()
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return nil, err
	}
	return &listingIterator{
		Iterator: iterator, tombstones: s.tombstones, lowerBound: string(prefix), upperBound: end,
	}, nil
}
