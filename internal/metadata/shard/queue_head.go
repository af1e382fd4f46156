package shard

import "bytes"

// queueHead lets a tick skip the seek into a queue that has no due row. It changes no result, so it need not be equal
// on the replicas. Its zero value knows nothing about the queue.
//
// Invariant: a queue has no unprocessed row below minPosition, and none at all if isEmpty.
type queueHead struct {
	minPosition []byte
	isEmpty     bool
}

// addRow follows the write of a row, or a scan that ends at an unprocessed one.
func (h *queueHead) addRow(position []byte) {
	if h.isEmpty || (bytes.Compare(position, h.minPosition) < 0) {
		h.minPosition = append(h.minPosition[:0], position...)
		h.isEmpty = false
	}
}

func (h *queueHead) mayHaveRowBelow(end []byte) bool {
	return !h.isEmpty && (bytes.Compare(h.minPosition, end) < 0)
}
