package mount

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

const (
	// directoryTimeAge bounds the age of a confirming listing, and also the kernel's cache of the time.
	directoryTimeAge = 100 * time.Millisecond
	// The kernel's permission checks look like stat, so the confirmations of a mount share a budget. A listing costs
	// listingBaseCost, and 1 for each entry, which may take a lookup.
	listingBaseCost      = 50
	listingCostPerSecond = 10
	listingCostBurst     = 2000
	// confirmationTimeout lets stat answer during an outage.
	confirmationTimeout     = time.Second
	maxDirectoryRecordCount = 100_000
	// coarseClockLag bounds how far the times of local files are behind the clock.
	coarseClockLag = 10 * time.Millisecond
)

// directoryTimeTable gives times to the directories outside of runs, for which the store has none. A time is never
// before a change of the entries that is older than directoryTimeAge: it has that age, unless a listing confirms
// the entries of an earlier time.
// Only a thread with an open handle keeps an unconfirmed time, since tar fails if that changes during its visit.
type directoryTimeTable struct {
	mutex   sync.Mutex
	records map[namespace.ID]*directoryRecord
	budget  *rate.Limiter
}

// directoryRecord exists from the open of a directory until its time is no longer known.
type directoryRecord struct {
	changedAt time.Time
	// fingerprint and entryCount describe the listing that began at listedAt, which is zero before the first.
	fingerprint uint64
	entryCount  int
	listedAt    time.Time
	// handleCounts is keyed by the ID of the opening thread, and holds no zero.
	handleCounts map[uint32]int
	// confirmation is nil or in flight. It was started at confirmationStartTime.
	confirmation          *pendingCall[struct{}]
	confirmationStartTime time.Time
}

func newDirectoryTimeTable() *directoryTimeTable {
	return &directoryTimeTable{
		records: map[namespace.ID]*directoryRecord{}, budget: rate.NewLimiter(listingCostPerSecond, listingCostBurst),
	}
}

func isOuterDirectory(entry *namespace.Entry) bool {
	return entry.Mode.IsDir() && !entry.BelongsToRun()
}

// addHandle reports whether the directory has got a new time.
func (t *directoryTimeTable) addHandle(id namespace.ID, threadID uint32) (isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNew = t.records[id] == nil
	if isNew {
		if len(t.records) >= maxDirectoryRecordCount {
			maps.DeleteFunc(t.records, func(_ namespace.ID, r *directoryRecord) bool {
				return len(r.handleCounts) == 0
			})
		}
		t.records[id] = &directoryRecord{changedAt: time.Now().Add(-coarseClockLag), handleCounts: map[uint32]int{}}
	}
	t.records[id].handleCounts[threadID]++
	return isNew
}

func (t *directoryTimeTable) removeHandle(id namespace.ID, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.records[id]
	record.handleCounts[threadID]--
	if record.handleCounts[threadID] == 0 {
		delete(record.handleCounts, threadID)
	}
	if (len(record.handleCounts) == 0) && record.listedAt.IsZero() {
		delete(t.records, id)
	}
}

func (t *directoryTimeTable) recordListing(id namespace.ID, listing namespace.Listing, startTime time.Time) {
	// An inode number is a hash of the path and the version.
	var fingerprint uint64
	for _, entry := range listing.RunEntries.IterateFrom(0) {
		fingerprint += entry.ComputeInodeNumber()
	}
	for _, entry := range listing.OtherEntries {
		fingerprint += entry.ComputeInodeNumber()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.records[id]
	if record == nil {
		return
	}
	isChanged := fingerprint != record.fingerprint
	if record.listedAt.IsZero() {
		isChanged = startTime.Sub(record.changedAt) > directoryTimeAge
	}
	if isChanged {
		record.changedAt = time.Now()
	}
	record.fingerprint, record.listedAt = fingerprint, startTime
	record.entryCount = listing.RunEntries.CountIndexes() + len(listing.OtherEntries)
}

// isKnownSince reports whether changedAt covers each change before minTime.
func (r *directoryRecord) isKnownSince(minTime time.Time) bool {
	return !r.listedAt.Before(minTime) || !r.changedAt.Before(minTime)
}

// getTime may call list, which must call recordListing. Without isShared, the result is only for the given thread.
func (t *directoryTimeTable) getTime(id namespace.ID, threadID uint32, list func() error) (_ time.Time, isShared bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Later changes need not be covered yet. With the present, Snakemake would find its inputs newer than its outputs.
	minTime := time.Now().Add(-directoryTimeAge)
	record := t.records[id]
	if record == nil {
		return minTime, true
	}
	if !record.isKnownSince(minTime) {
		t.confirmEntries(record, list)
	}
	switch {
	case record.isKnownSince(minTime):
		return record.changedAt, true
	case record.handleCounts[threadID] > 0:
		return record.changedAt, false
	case (len(record.handleCounts) == 0) && (t.records[id] == record):
		delete(t.records, id)
	}
	return minTime, len(record.handleCounts) == 0
}

// confirmEntries requires the mutex, and releases it while it waits.
func (t *directoryTimeTable) confirmEntries(record *directoryRecord, list func() error) {
	if record.confirmation == nil {
		isAllowed := t.budget.AllowN(time.Now(), listingBaseCost+record.entryCount)
		if !isAllowed {
			return
		}
		record.confirmationStartTime = time.Now()
		record.confirmation = startCall(func() (struct{}, error) {
			err := list()
			t.mutex.Lock()
			defer t.mutex.Unlock()
			record.confirmation = nil
			return struct{}{}, err
		})
	}
	done, deadline := record.confirmation.done, record.confirmationStartTime.Add(confirmationTimeout)
	t.mutex.Unlock()
	defer t.mutex.Lock()
	select {
	case <-done:
	case <-time.After(time.Until(deadline)):
	}
}
