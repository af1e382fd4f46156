package segment

import "slices"

// openSegment returns the start of a new segment, which follows all others.
func (x *index) openSegment() Position {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// The position's segment is open or unused, because sealing and recovery move the position past a segment.
	segmentID := x.state.Position.getSegmentID()
	if slices.Contains(x.openSegmentIDs, segmentID) {
		segmentID++
	}
	x.openSegmentIDs = append(x.openSegmentIDs, segmentID)
	x.state.Position = newPosition(segmentID, 0)
	return x.state.Position
}

// sealSegment records that an open segment receives no further commit.
func (x *index) sealSegment(segmentID uint32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.openSegmentIDs = slices.DeleteFunc(x.openSegmentIDs, func(openID uint32) bool { return openID == segmentID })
	x.state.Position = max(x.state.Position, newPosition(segmentID+1, 0))
}

func (x *index) isSealedLocked(segmentID uint32) bool {
	return (segmentID < x.state.Position.getSegmentID()) && !slices.Contains(x.openSegmentIDs, segmentID)
}

// listSealedSegments returns those with a live fragment, in order.
func (x *index) listSealedSegments() (segmentIDs []uint32) {
	x.mutex.RLock()
	for segmentID, usage := range x.segments {
		if (usage.fragmentCount > 0) && x.isSealedLocked(segmentID) {
			segmentIDs = append(segmentIDs, segmentID)
		}
	}
	x.mutex.RUnlock()
	slices.Sort(segmentIDs)
	return segmentIDs
}

func (x *index) getFirstUnsealedID() uint32 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.openSegmentIDs) > 0 {
		return x.openSegmentIDs[0]
	}
	return x.state.Position.getSegmentID()
}
