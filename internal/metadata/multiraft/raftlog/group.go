package raftlog

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
)

// entryOverheadBytes approximates the memory of a cached entry without its data.
const entryOverheadBytes = 128

// HardState is the part of a replica's Raft state that is not an entry.
type HardState struct{ Term, Vote, Commit uint64 }

// location describes one entry. It holds no pointer, so the garbage collector skips the index.
type location struct {
	term      uint64
	position  uint64 // of the entry's data
	dataBytes uint32
	checksum  uint32
	entryType raftpb.EntryType
}

// Group is one replica's part of the log. It implements the entry methods of
// raft.Storage, and includes entries that are not synced yet.
type Group struct {
	Replica
	// InitialVoters is the configuration of a bootstrapped replica at index 1.
	InitialVoters []uint64

	log           *Log
	hardState     HardState
	requiredCount uint64
	// recordedCommit is the commit index that recovery would find, once the open frame is durable.
	recordedCommit uint64

	// locations[i] describes the entry at truncatedIndex+1+i.
	truncatedIndex, truncatedTerm uint64
	locations                     []location
	// cache holds a suffix of the entries that includes all unsynced ones. Its
	// elements are never overwritten, because Entries returns subslices.
	cache []*raftpb.Entry
}

// EntryStorage lets an entry and the fields that it points to share one allocation.
type EntryStorage struct {
	entry       raftpb.Entry
	index, term uint64
	entryType   raftpb.EntryType
}

// Initialize returns the entry with the given fields.
func (s *EntryStorage) Initialize(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	s.index = index
	s.term = term
	s.entryType = entryType
	s.entry.Index = &s.index
	s.entry.Term = &s.term
	s.entry.Type = &s.entryType
	s.entry.Data = data
	return &s.entry
}

// HardState returns the latest hard state.
func (g *Group) HardState() HardState { return g.hardState }

// RequiredCount returns the Log.SyncCount at which the group's records are durable.
func (g *Group) RequiredCount() uint64 { return g.requiredCount }

// GetLastIndex returns the index of the last entry.
func (g *Group) GetLastIndex() uint64 { return g.truncatedIndex + uint64(len(g.locations)) }

// Save records a hard state and entries, which replace any from their first index
// on. A change of the commit index alone is recorded only with the next write.
func (g *Group) Save(hardState HardState, entries []*raftpb.Entry) {
	if len(entries) == 0 && hardState.Term == g.hardState.Term && hardState.Vote == g.hardState.Vote {
		g.hardState = hardState
		return
	}
	frame := g.log.getOpenFrame()
	g.hardState, g.requiredCount = hardState, g.log.RequiredCount()
	g.appendHardState()
	if len(entries) == 0 {
		return
	}
	firstIndex := entries[0].GetIndex()
	g.discardSuffix(firstIndex)
	g.log.appendRecord(recordEntries, uint64(g.GroupID), firstIndex, uint64(len(entries)))
	for _, entry := range entries {
		frame.data = codec.AppendBytes(
			codec.AppendUints(frame.data, entry.GetTerm(), uint64(entry.GetType())), entry.Data,
		)
		position := makePosition(frame.segmentNumber, frame.offset+int64(len(frame.data)-len(entry.Data)))
		g.addLocation(entry.GetTerm(), entry.GetType(), entry.Data, position)
	}
	g.cache = append(g.cache, entries...)
	g.log.cachedBytes += countCachedBytes(entries)
}

func (g *Group) addLocation(term uint64, entryType raftpb.EntryType, data []byte, position uint64) {
	g.locations = append(g.locations, location{
		term, position, uint32(len(data)), codec.ComputeChecksum(0, data), entryType,
	})
}

func (g *Group) appendDescriptor(frame *Frame) {
	frame.data = codec.AppendList(
		codec.AppendUints(frame.data, recordGroup, uint64(g.GroupID), g.ReplicaID), g.InitialVoters,
	)
}

// HasUnrecordedCommit reports whether Save has deferred a commit index.
func (g *Group) HasUnrecordedCommit() bool { return g.hardState.Commit > g.recordedCommit }

// RecordCommit appends the commit index. It does not change RequiredCount.
func (g *Group) RecordCommit() { g.appendHardState() }

func (g *Group) appendHardState() {
	g.recordedCommit = g.hardState.Commit
	g.log.appendRecord(recordHardState, uint64(g.GroupID), g.hardState.Term, g.hardState.Vote, g.hardState.Commit)
}

// Reconcile aligns the entries with a durable state machine that has applied the
// entry (index, term). It is required after Open, AddGroup and a snapshot.
func (g *Group) Reconcile(index, term uint64) error {
	if len(g.locations) == 0 {
		g.truncatedIndex = index
		g.truncatedTerm = term
	}
	if g.truncatedIndex > index || g.hardState.Commit > max(index, g.GetLastIndex()) {
		return fmt.Errorf("%w: group %d has applied index %d and commit index %d, but its log holds indexes %d to %d",
			ErrCorrupt, g.GroupID, index, g.hardState.Commit, g.truncatedIndex+1, g.GetLastIndex())
	}
	if g.truncatedIndex == index {
		g.truncatedTerm = term
	} else {
		storedTerm, err := g.Term(index)
		if err != nil || storedTerm != term {
			g.log.appendRecord(recordReset, uint64(g.GroupID))
			g.requiredCount = g.log.RequiredCount()
			g.discardEntries(index, term)
		} else if g.truncatedTerm == 0 {
			// Recovery does not know the term before the first entry, so that entry takes its role.
			g.truncate(g.truncatedIndex + 1)
		}
	}
	g.hardState.Commit = max(g.hardState.Commit, index)
	g.recordedCommit = g.hardState.Commit
	if g.hardState.Term < term {
		g.hardState.Term = term
		g.hardState.Vote = raft.None
	}
	return nil
}

func (g *Group) discardEntries(truncatedIndex, truncatedTerm uint64) {
	g.log.cachedBytes -= countCachedBytes(g.cache)
	g.truncatedIndex = truncatedIndex
	g.truncatedTerm = truncatedTerm
	g.locations = nil
	g.cache = nil
}

// discardSuffix removes the entries from firstIndex on.
func (g *Group) discardSuffix(firstIndex uint64) {
	count := int(g.GetLastIndex() + 1 - firstIndex)
	if count == 0 {
		return
	}
	g.locations = g.locations[:len(g.locations)-count]
	keptCount := max(len(g.cache)-count, 0)
	g.log.cachedBytes -= countCachedBytes(g.cache[keptCount:])
	g.cache = slices.Clip(g.cache[:keptCount])
}

// truncate removes the entries up to and including index.
func (g *Group) truncate(index uint64) {
	if index <= g.truncatedIndex {
		return
	}
	g.EvictEntries(index)
	g.truncatedTerm = g.getLocation(index).term
	g.locations = g.locations[index-g.truncatedIndex:]
	if len(g.locations) == 0 {
		g.locations = nil
	}
	g.truncatedIndex = index
}

func (g *Group) getLocation(index uint64) *location { return &g.locations[index-g.truncatedIndex-1] }

// IsCommand reports whether the entry at index, which the log must hold, is a normal one with data. It performs no I/O.
func (g *Group) IsCommand(index uint64) bool {
	entry := g.getLocation(index)
	return (entry.entryType == raftpb.EntryNormal) && (entry.dataBytes > 0)
}

// getLastIndexBefore returns the last index whose data starts before position.
func (g *Group) getLastIndexBefore(position uint64) uint64 {
	return g.truncatedIndex + uint64(sort.Search(len(g.locations), func(i int) bool {
		return g.locations[i].position >= position
	}))
}

// GetLastIndexInOldestSegment returns the index up to which Log.DropOldestSegment would truncate.
func (g *Group) GetLastIndexInOldestSegment() uint64 {
	return g.getLastIndexBefore(makePosition(g.log.segments[0].number+1, 0))
}

// Relocate writes the entries from firstIndex on again, so that they stop pinning old segments.
func (g *Group) Relocate(firstIndex uint64) error {
	entries, err := g.Entries(firstIndex, g.GetLastIndex()+1, math.MaxUint64)
	if err == nil {
		g.Save(g.hardState, entries)
	}
	return err
}

// HasCachedEntries reports whether EvictEntries could release memory.
func (g *Group) HasCachedEntries() bool { return len(g.cache) > 0 }

// EvictEntries removes the synced entries up to and including index from the cache.
func (g *Group) EvictEntries(index uint64) {
	index = min(index, g.getLastIndexBefore(g.log.syncedEnd+1))
	firstCached := g.GetFirstCachedIndex()
	if index >= firstCached {
		count := index - firstCached + 1
		g.log.cachedBytes -= countCachedBytes(g.cache[:count])
		g.cache = append([]*raftpb.Entry(nil), g.cache[count:]...)
	}
}

// GetFirstCachedIndex returns the index from which Entries performs no I/O.
func (g *Group) GetFirstCachedIndex() uint64 { return g.GetLastIndex() + 1 - uint64(len(g.cache)) }

func countCachedBytes(entries []*raftpb.Entry) (total int) {
	for _, entry := range entries {
		total += len(entry.Data) + entryOverheadBytes
	}
	return total
}

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) { return g.truncatedIndex + 1, nil }

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) { return g.GetLastIndex(), nil }

// Term implements raft.Storage.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.truncatedIndex:
		return 0, raft.ErrCompacted
	case index == g.truncatedIndex:
		return g.truncatedTerm, nil
	case index > g.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.getLocation(index).term, nil
}

// Entries implements raft.Storage. Entries that are not cached are read from disk and verified.
func (g *Group) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= g.truncatedIndex {
		return nil, raft.ErrCompacted
	}
	if high > g.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	const maxEncodingOverheadBytes = 32
	for index, totalBytes := low, uint64(0); index < high; index++ {
		totalBytes += uint64(g.getLocation(index).dataBytes) + maxEncodingOverheadBytes
		if totalBytes > maxBytes && index > low {
			high = index
		}
	}
	firstCached := g.GetFirstCachedIndex()
	if low >= firstCached {
		return slices.Clip(g.cache[low-firstCached : high-firstCached]), nil
	}
	entries, err := g.readEntries(low, min(high, firstCached))
	if err != nil || high <= firstCached {
		return entries, err
	}
	return append(entries, g.cache[:high-firstCached]...), nil
}

func (g *Group) readEntries(low, high uint64) ([]*raftpb.Entry, error) {
	storage := make([]EntryStorage, high-low)
	entries := make([]*raftpb.Entry, high-low)
	for i := range entries {
		index := low + uint64(i)
		location := g.getLocation(index)
		var data []byte
		if location.dataBytes > 0 {
			data = make([]byte, location.dataBytes)
			err := g.log.readAt(data, location.position)
			if err != nil {
				return nil, fmt.Errorf("read entry %d of group %d: %w", index, g.GroupID, err)
			}
		}
		if codec.ComputeChecksum(0, data) != location.checksum {
			return nil, fmt.Errorf("%w: checksum mismatch in entry %d of group %d", ErrCorrupt, index, g.GroupID)
		}
		entries[i] = storage[i].Initialize(index, location.term, location.entryType, data)
	}
	return entries, nil
}
