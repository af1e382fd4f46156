package raftlog

// startNumberShift is the position of the start number in a store count.
const startNumberShift = 40

// GetStartNumber returns the start number in a store count.
func GetStartNumber(storeCount uint64) uint64 { return storeCount >> startNumberShift }

// GetFirstCount returns the lowest count with the start number of storeCount.
func GetFirstCount(storeCount uint64) uint64 { return GetStartNumber(storeCount) << startNumberShift }

// countOrigin derives the store count from the number of a frame. With the zero value they are equal.
type countOrigin struct {
	// storeCount is the count at frameNumber.
	storeCount, frameNumber uint64
	// isFrozen gives later frames the same count.
	isFrozen bool
}

func (o countOrigin) computeStoreCount(frameNumber uint64) uint64 {
	if o.isFrozen {
		return o.storeCount
	}
	return o.storeCount + frameNumber - o.frameNumber
}

// StoreCount returns the value by which other nodes detect a rollback of the store: its start number, followed by the
// number of frames that were synced under it. It never decreases, and covers every synced frame unless it is frozen.
func (l *Log) StoreCount() uint64 { return l.storeCount }

// FreezeStoreCount keeps the frames that are not sealed yet from raising StoreCount, also after a restart.
func (l *Log) FreezeStoreCount() {
	if !l.origin.isFrozen {
		l.setOrigin(countOrigin{storeCount: l.origin.computeStoreCount(l.sealedCount), isFrozen: true})
	}
}

// SetStartNumber raises StoreCount with the next frame. startNumber must be above the present one.
func (l *Log) SetStartNumber(startNumber uint64) {
	l.setOrigin(countOrigin{storeCount: startNumber << startNumberShift, frameNumber: l.sealedCount + 1})
}

func (l *Log) setOrigin(origin countOrigin) {
	l.origin = origin
	l.appendOrigin()
}

// appendOrigin writes no record for the zero value, so v0.4.0 can open the log until the cluster is at Revision4.
func (l *Log) appendOrigin() {
	switch {
	case l.origin.isFrozen:
		l.appendRecord(recordFrozenCount, l.origin.storeCount)
	case l.origin != countOrigin{}:
		l.appendRecord(recordCountOrigin, l.origin.storeCount, l.origin.frameNumber)
	}
}
