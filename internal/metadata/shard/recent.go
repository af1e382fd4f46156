package shard

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

const (
	recentWindowMs = 4000
	recentSlotMs   = 500
	maxRecentIDs   = 1 << 18
)

// recentIDs proves that a fresh ID has no row, which saves a commit the Pebble
// reads that would miss. It changes no result, so it need not be deterministic.
// An ID is any byte string that begins with its issue time.
type recentIDs struct {
	// Invariant: slots holds the hash of every ID with a row that was issued at or after firstUnixMs.
	firstUnixMs int64
	slots       map[int64]map[uint64]struct{}
	count       int
	// Invariant: trackedHashes holds the hash of every ID with a row that begins with trackedPrefix, if that is set.
	trackedPrefix []byte
	trackedHashes map[uint64]struct{}
}

// loadRecentIDs returns a filter that knows nothing about the rows that the tables already have.
func loadRecentIDs(r *reader, tables ...table) recentIDs {
	recent := recentIDs{slots: map[int64]map[uint64]struct{}{}}
	for _, table := range tables {
		recent.firstUnixMs = max(recent.firstUnixMs, r.findNewestTime(table, r.makeKey(table).computeEnd())+1)
	}
	return recent
}

// trackPrefix extends the filter to the IDs that begin with prefix, none of which may have a row yet.
// It replaces the previous prefix, and nil selects none.
func (r *recentIDs) trackPrefix(prefix []byte) {
	r.trackedPrefix = prefix
	r.trackedHashes = nil
	if prefix != nil {
		r.trackedHashes = map[uint64]struct{}{}
	}
}

func (r *recentIDs) isTracked(id []byte) bool {
	return (r.trackedPrefix != nil) && bytes.HasPrefix(id, r.trackedPrefix)
}

func (r *recentIDs) mayHaveRow(id []byte) bool {
	if r.isTracked(id) {
		_, exists := r.trackedHashes[xxh3.Hash(id)]
		return exists
	}
	issuedUnixMs := decodeUnixMilli(id)
	_, exists := r.slots[issuedUnixMs/recentSlotMs][xxh3.Hash(id)]
	return exists || issuedUnixMs < r.firstUnixMs
}

func (r *recentIDs) addID(id []byte) {
	if r.isTracked(id) {
		r.trackedHashes[xxh3.Hash(id)] = struct{}{}
	}
	issuedUnixMs := decodeUnixMilli(id)
	if issuedUnixMs < r.firstUnixMs {
		return
	}
	slot := issuedUnixMs / recentSlotMs
	if r.slots[slot] == nil {
		r.slots[slot] = map[uint64]struct{}{}
	}
	r.slots[slot][xxh3.Hash(id)] = struct{}{}
	r.count++
	if r.count > maxRecentIDs {
		r.evictBefore(1 << 48)
	}
}

func (r *recentIDs) evictBefore(unixMs int64) {
	r.count = 0
	for slot, hashes := range r.slots {
		if slot*recentSlotMs < unixMs {
			r.firstUnixMs = max(r.firstUnixMs, (slot+1)*recentSlotMs)
			delete(r.slots, slot)
		} else {
			r.count += len(hashes)
		}
	}
}
