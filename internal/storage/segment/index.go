package segment

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxCachedEntries bounds the entry cache to about 16 MiB.
const maxCachedEntries = 100_000

// First bytes of the index's keys.
const (
	stateKeyPrefix       = 'c'
	fragmentKeyPrefix    = 'f'
	segmentKeyPrefix     = 's'
	unconfirmedKeyPrefix = 'u'
)

// segmentUsage counts a segment's live fragments.
type segmentUsage struct {
	fragmentCount, storedBytes uint64
	// endPage follows the last fragment that was written.
	endPage uint32
	// changedAt is the time of the last write or delete; it is not saved.
	changedAt time.Time
}

// index maps fragment IDs to entries. Changes collect in memory and reach
// Pebble only at a checkpoint, so the write path performs no Pebble write.
type index struct {
	store *Store
	// database is replaced by a move, with one that has the same rows.
	database atomic.Pointer[database]
	// changed wakes the maintainer on the first change after a checkpoint, and when the next one is urgent.
	changed chan struct{}
	// removalCount grows before the space of any copy can be punched.
	removalCount atomic.Uint64
	openedAt     time.Time
	uptimeAtOpen Uptime

	mutex sync.RWMutex
	// A lookup tries cache, recent, frozen and the database. recent holds the changes since
	// the last checkpoint began, and frozen those that it is writing.
	cache          map[protocol.FragmentID]entry
	recent, frozen changeSet[entry]
	// These are recent and frozen for the unconfirmed table.
	recentUnconfirmed, frozenUnconfirmed changeSet[Uptime]
	// checkpointCount grows when a checkpoint has been written, and frozen is dropped.
	checkpointCount uint64
	state           checkpointState
	hasChanges      bool
	recentBytes     uint64
	segments        map[uint32]segmentUsage
	changedSegments map[uint32]struct{}
	total           segmentUsage
	// openSegmentIDs lists the segments that a rewrite and the commitLoop may write to, in ascending order.
	openSegmentIDs []uint32
}

func newIndex(store *Store, opened *database) *index {
	x := &index{
		store: store, changed: make(chan struct{}, 1), cache: map[protocol.FragmentID]entry{},
		segments: map[uint32]segmentUsage{}, changedSegments: map[uint32]struct{}{},
		recent: newChangeSet[entry](), recentUnconfirmed: newChangeSet[Uptime](), openedAt: time.Now(),
	}
	x.database.Store(opened)
	return x
}

func (x *index) getDatabase() *database { return x.database.Load() }

// loadState requires that the database matches link, unless that is nil.
func (x *index) loadState(link *indexLink) error {
	err := x.loadCheckpoint(x.store.ID())
	if err == nil {
		err = link.checkCheckpoint(x.state.CheckpointID)
	}
	if err != nil {
		return err
	}
	x.uptimeAtOpen = max(x.state.Uptime, 1)
	return x.upgradeVersion()
}

func encodeKey(keyPrefix byte, id protocol.FragmentID) (key [1 + protocol.FragmentIDSize]byte) {
	key[0] = keyPrefix
	copy(key[1:], id[:])
	return key
}

// readRow returns a fragment's row in one table of the database.
func readRow[Value any](
	source *database, keyPrefix byte, id protocol.FragmentID, parse func([]byte) (Value, bool),
) (value Value, exists bool, err error) {
	err = source.use(func(db *pebble.DB) error {
		key := encodeKey(keyPrefix, id)
		encoded, closer, err := db.Get(key[:])
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		defer closer.Close()
		value, exists = parse(encoded)
		if !exists {
			return newRowError(key[:])
		}
		return nil
	})
	return value, exists, err
}

func newRowError(key []byte) error {
	return fmt.Errorf("%w: row %x is malformed", ErrIndexCorrupt, key)
}

// getFromMemory returns the entry of id if that takes no I/O.
func (x *index) getFromMemory(id protocol.FragmentID) (found entry, isKnown bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.getLocked(id)
}

func (x *index) getLocked(id protocol.FragmentID) (entry, bool) {
	found, isKnown := x.cache[id]
	if !isKnown {
		found, isKnown = x.recent.getRow(id)
	}
	if !isKnown {
		found, isKnown = x.frozen.getRow(id)
	}
	return found, isKnown
}

// get returns the entry of id, which is zero if the fragment is absent.
func (x *index) get(id protocol.FragmentID) (entry, error) { return x.load(id, false) }

// load is get that can also cache the entry.
func (x *index) load(id protocol.FragmentID, shouldCache bool) (entry, error) {
	x.mutex.RLock()
	found, isKnown := x.getLocked(id)
	checkpointCount := x.checkpointCount
	x.mutex.RUnlock()
	if isKnown {
		return found, nil
	}
	found, isKnown, err := readRow(x.getDatabase(), fragmentKeyPrefix, id, parseEntry)
	if isKnown && shouldCache {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		// A change since the first check is still in memory unless a checkpoint ended.
		_, hasChanged := x.getLocked(id)
		if !hasChanged && checkpointCount == x.checkpointCount {
			x.cacheLocked(id, found)
		}
	}
	return found, err
}

// cacheLocked evicts a random entry when the cache is full.
func (x *index) cacheLocked(id protocol.FragmentID, value entry) {
	if len(x.cache) >= maxCachedEntries {
		for evictedID := range x.cache {
			delete(x.cache, evictedID)
			break
		}
	}
	x.cache[id] = value
}

// change replaces the entry of a fragment. previous must be its current entry.
type change struct {
	id             protocol.FragmentID
	previous, next entry
	// isNew makes the fragment unconfirmed.
	isNew bool
}

// apply makes changes visible at once, and advances the position to at least end.
func (x *index) apply(changes []change, end Position) {
	now := time.Now()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	uptime := x.getUptime()
	for _, c := range changes {
		if invariants.Enabled {
			x.assertChangeLocked(c)
		}
		if c.previous.isPresent() {
			x.countLocked(c.previous.location, -1, now)
			x.removalCount.Add(1)
			delete(x.cache, c.id)
		}
		if c.next.isPresent() {
			x.countLocked(c.next.location, 1, now)
			x.recentBytes += uint64(c.next.size)
			x.cacheLocked(c.id, c.next)
		}
		x.recent.setRow(c.id, c.next)
		if c.isNew {
			x.recentUnconfirmed.setRow(c.id, uptime)
		} else if !c.next.isPresent() {
			x.recentUnconfirmed.setRow(c.id, 0)
		}
	}
	x.state.Position = max(x.state.Position, end)
	x.markChangedLocked()
}

func (x *index) countLocked(l location, sign int64, now time.Time) {
	usage := x.segments[l.segmentID]
	for _, counters := range [...]*segmentUsage{&usage, &x.total} {
		counters.fragmentCount += uint64(sign)
		counters.storedBytes += uint64(sign * int64(l.size))
	}
	usage.endPage = max(usage.endPage, l.getEndPage())
	usage.changedAt = now
	x.segments[l.segmentID] = usage
	x.changedSegments[l.segmentID] = struct{}{}
}

func (x *index) markChangedLocked() {
	if !x.hasChanges || x.isCheckpointUrgentLocked() {
		async.Notify(x.changed)
	}
	x.hasChanges = true
}

func (x *index) getTotals() (fragmentCount, storedBytes uint64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.total.fragmentCount, x.total.storedBytes
}

func (x *index) getUsage(segmentID uint32) segmentUsage {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.segments[segmentID]
}

// isRemovable reports whether a segment is sealed, and has no live fragment and no unreadable page.
func (x *index) isRemovable(segmentID uint32) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.isSealedLocked(segmentID) && (x.segments[segmentID].fragmentCount == 0) &&
		!x.hasUnreadablePageLocked(segmentID)
}
