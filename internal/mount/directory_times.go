package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

const (
	// directoryTimeAge bounds the age of a confirming listing, and also the kernel's cache of the time.
	directoryTimeAge = 100 * time.Millisecond
	// confirmationTimeout lets stat answer during an outage.
	confirmationTimeout = time.Second
	// A GETATTR without a LOOKUP in its directory within pathWalkInterval is a stat, and no permission check.
	pathWalkInterval = 50 * time.Millisecond
	// maxUnlistedEntryCount bounds the directories that are confirmed although no program has listed them.
	maxUnlistedEntryCount   = 1000
	maxDirectoryRecordCount = 100_000
	// A listing costs listingBaseCost, and 1 for each entry, which may take a lookup.
	listingBaseCost = 50
)

// The kernel's permission checks look like stat, so confirmations have budgets. That of the mount has the rate of
// several directories, so that the first element of a path cannot use it up.
var (
	directoryListingRate = listingRate{costPerSecond: 10, burstCost: 2000}
	mountListingRate     = listingRate{costPerSecond: 40, burstCost: 4000}
)

type listingRate struct{ costPerSecond, burstCost int }

func (r listingRate) convertCost(cost int) time.Duration {
	return time.Duration(cost) * time.Second / time.Duration(r.costPerSecond)
}

// listingBudget is a token bucket that permits a debt, so that no directory is too large for it. It starts full.
type listingBudget struct{ refilledAt time.Time }

// hasTokens leaves half of the burst to the calls without keepsReserve.
func (b *listingBudget) hasTokens(rate listingRate, keepsReserve bool) bool {
	maxDebt := rate.convertCost(rate.burstCost)
	if keepsReserve {
		maxDebt /= 2
	}
	return time.Until(b.refilledAt) < maxDebt
}

func (b *listingBudget) addCost(rate listingRate, cost int) {
	b.refilledAt = time.Now().Add(max(time.Until(b.refilledAt), 0) + rate.convertCost(cost))
}

// directoryTimeTable gives times to the directories outside of runs, for which the store has none.
//
// Invariant: changedAt is not before the end of the listing that first showed the recorded entries. So it covers each
// change before listedAt. Where that is too old, the time is directoryTimeAge before the present. The budgets and the
// detection of path walks decide only how often that occurs.
type directoryTimeTable struct {
	// list must call recordListing. countKeys is namespace.Namespace.CountKeys.
	list      func(directory *namespace.Entry) (namespace.Listing, error)
	countKeys func(directory namespace.Entry, limit int) (int, error)
	// readClock has the resolution of the times of local files.
	readClock func() time.Time

	mutex   sync.Mutex
	records map[namespace.ID]*directoryRecord
	budget  listingBudget
}

type directoryRecord struct {
	// changedAt, fingerprint and entryCount describe the listing that began at listedAt. All are zero before the first.
	changedAt   time.Time
	fingerprint uint64
	entryCount  int
	listedAt    time.Time
	// lookedUpAt is the arrival of the latest LOOKUP in the directory.
	lookedUpAt time.Time
	// visits is keyed by the ID of the opening thread.
	visits map[uint32]*directoryVisit
	budget listingBudget
	// confirmation is nil or in flight. A GETATTR waits for it until confirmationDeadline.
	confirmation         *pendingCall[struct{}]
	confirmationDeadline time.Time
}

// isKnownSince reports whether changedAt covers each change before minTime.
func (r *directoryRecord) isKnownSince(minTime time.Time) bool {
	return !r.listedAt.Before(minTime) || !r.changedAt.Before(minTime)
}

// isBusy reports whether a GETATTR is probably one of many permission checks, which must leave budget for a stat.
func (r *directoryRecord) isBusy() bool { return time.Since(r.lookedUpAt) < directoryTimeAge }

// directoryVisit lasts while a thread has a handle of the directory. tar 1.35 calls fstat, reads the directory, and
// fails if a later fstat has another time. So from its read on, the thread gets heldTime, until a listing shows a
// change. That is the only exception to the invariant.
type directoryVisit struct {
	handleCount int
	isRead      bool
	// heldTime is the first time that the thread has got since its latest open, or zero.
	heldTime time.Time
}

func isOuterDirectory(entry *namespace.Entry) bool {
	return entry.Mode.IsDir() && !entry.BelongsToRun()
}

// findOrAddRecord requires the mutex.
func (t *directoryTimeTable) findOrAddRecord(id namespace.ID) *directoryRecord {
	if t.records[id] != nil {
		return t.records[id]
	}
	if len(t.records) >= maxDirectoryRecordCount {
		maps.DeleteFunc(t.records, func(_ namespace.ID, r *directoryRecord) bool { return len(r.visits) == 0 })
	}
	t.records[id] = &directoryRecord{}
	return t.records[id]
}

func (t *directoryTimeTable) addHandle(id namespace.ID, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.findOrAddRecord(id)
	if record.visits == nil {
		record.visits = map[uint32]*directoryVisit{}
	}
	if record.visits[threadID] == nil {
		record.visits[threadID] = &directoryVisit{}
	}
	// Each open starts anew, since tar -C has the directory open before its visit.
	*record.visits[threadID] = directoryVisit{handleCount: record.visits[threadID].handleCount + 1}
}

// recordRead follows the listing of a handle that threadID has opened.
func (t *directoryTimeTable) recordRead(id namespace.ID, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.records[id].visits[threadID].isRead = true
}

func (t *directoryTimeTable) removeHandle(id namespace.ID, threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	visits := t.records[id].visits
	visits[threadID].handleCount--
	if visits[threadID].handleCount == 0 {
		delete(visits, threadID)
	}
}

func (t *directoryTimeTable) recordLookup(parentID namespace.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findOrAddRecord(parentID).lookedUpAt = time.Now()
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
	record := t.findOrAddRecord(id)
	if startTime.Before(record.listedAt) {
		return
	}
	if record.listedAt.IsZero() || (fingerprint != record.fingerprint) {
		record.changedAt = t.readClock()
		for _, visit := range record.visits {
			if visit.isRead {
				visit.heldTime = time.Time{}
			}
		}
	}
	record.fingerprint, record.listedAt = fingerprint, startTime
	record.entryCount = listing.RunEntries.CountIndexes() + len(listing.OtherEntries)
}

// getTime answers a GETATTR. Without isShared, the kernel must not give the result to another thread.
func (t *directoryTimeTable) getTime(directory *namespace.Entry, threadID uint32) (_ time.Time, isShared bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record, requestTime := t.findOrAddRecord(directory.ID), time.Now()
	// Later changes need not be covered yet. With the present, Snakemake would find its inputs newer than its outputs.
	minTime := requestTime.Add(-directoryTimeAge)
	switch {
	case record.listedAt.IsZero():
		// Paths through the directory cause no listing, so a job that names its run sends no further request.
		time.AfterFunc(pathWalkInterval, func() { t.listAfterStat(directory, record, requestTime) })
	case !record.isKnownSince(minTime):
		t.startConfirmation(record, func() { _, _ = t.list(directory) })
		t.waitForConfirmation(record)
	}
	modifiedAt := minTime
	if record.isKnownSince(minTime) {
		modifiedAt = record.changedAt
	}
	if visit := record.visits[threadID]; visit != nil {
		if visit.heldTime.IsZero() {
			visit.heldTime = modifiedAt
		}
		if visit.isRead {
			modifiedAt = visit.heldTime
		}
	}
	return modifiedAt, len(record.visits) == 0
}

// listAfterStat takes the first listing of a directory, unless the GETATTR at requestTime was part of a path walk.
func (t *directoryTimeTable) listAfterStat(directory *namespace.Entry, record *directoryRecord, requestTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPathWalk := requestTime.Sub(record.lookedUpAt) < pathWalkInterval
	if isPathWalk || !record.listedAt.IsZero() || (len(record.visits) > 0) {
		return
	}
	t.startConfirmation(record, func() {
		keyCount, err := t.countKeys(*directory, maxUnlistedEntryCount)
		t.mutex.Lock()
		isAllowed := (err == nil) && t.spendBudgets(record, keyCount) && (keyCount < maxUnlistedEntryCount)
		t.mutex.Unlock()
		if isAllowed {
			_, _ = t.list(directory)
		}
	})
}

// spendBudgets requires the mutex, and reports whether the budgets permit a listing.
func (t *directoryTimeTable) spendBudgets(record *directoryRecord, entryCount int) bool {
	isBusy := record.isBusy()
	if !record.budget.hasTokens(directoryListingRate, isBusy) || !t.budget.hasTokens(mountListingRate, isBusy) {
		return false
	}
	cost := listingBaseCost + entryCount
	record.budget.addCost(directoryListingRate, cost)
	// The debt of a large directory must not delay the others.
	t.budget.addCost(mountListingRate, min(cost, directoryListingRate.burstCost))
	return true
}

// startConfirmation requires the mutex. After a failure of list, the record stays unconfirmed.
func (t *directoryTimeTable) startConfirmation(record *directoryRecord, list func()) {
	if record.confirmation != nil {
		return
	}
	isAllowed := t.spendBudgets(record, record.entryCount)
	if !isAllowed {
		return
	}
	record.confirmationDeadline = time.Now().Add(confirmationTimeout)
	record.confirmation = startCall(func() (struct{}, error) {
		list()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		record.confirmation = nil
		return struct{}{}, nil
	})
}

// waitForConfirmation requires the mutex, and releases it while it waits.
func (t *directoryTimeTable) waitForConfirmation(record *directoryRecord) {
	if record.confirmation == nil {
		return
	}
	done, deadline := record.confirmation.done, record.confirmationDeadline
	t.mutex.Unlock()
	defer t.mutex.Lock()
	select {
	case <-done:
	case <-time.After(time.Until(deadline)):
	}
}
