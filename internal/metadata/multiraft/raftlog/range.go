package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Range is a run of a group's entries that another goroutine than the Log's owner can read.
type Range struct {
	// group and its Log are private copies that hold only the run.
	group *Group
}

// GetRange returns the entries in [low, high), which must not be empty. It performs no I/O.
func (g *Group) GetRange(low, high uint64) (Range, error) {
	if low <= g.truncatedIndex {
		return Range{}, raft.ErrCompacted
	}
	if high > g.GetLastIndex()+1 {
		return Range{}, raft.ErrUnavailable
	}
	copied := &Group{Replica: g.Replica, log: &Log{options: g.log.options}, truncatedIndex: low - 1}
	copied.locations = slices.Clone(g.locations[low-g.truncatedIndex-1 : high-g.truncatedIndex-1])
	firstCached := g.GetFirstCachedIndex()
	if high > firstCached {
		copied.cache = g.cache[max(low, firstCached)-firstCached : high-firstCached]
	}
	for number := g.getLocation(low).position >> 32; number <= g.getLocation(high-1).position>>32; number++ {
		copied.log.segments = append(copied.log.segments, &segment{number: uint32(number)})
	}
	return Range{group: copied}, nil
}

// ReadEntries returns the first entries of the range: as many as fit in maxBytes, and at least one.
// It fails if their segment has been removed or reused since GetRange.
func (r Range) ReadEntries(maxBytes uint64) ([]*raftpb.Entry, error) {
	log := r.group.log
	defer log.Close()
	entries, err := r.group.Entries(r.group.truncatedIndex+1, r.group.GetLastIndex()+1, maxBytes)
	// A segment is renamed before it is overwritten, and its name is never used again.
	for _, segment := range log.segments {
		if (err == nil) && (segment.reader != nil) {
			_, err = log.options.FS.Stat(log.options.getSegmentPath(segment.number))
		}
	}
	return entries, err
}
