package storage

import (
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// Clients stream a large fragment in aligned reads of streamBlockCount blocks.
	streamBlockCount = 16
	// A queue length counts a small read as 1, and a large read or a sync as longOperationLength.
	longOperationLength = 3
)

// getQueueLength estimates the seeks that a new read would wait for.
func (d *disk) getQueueLength() uint32 {
	length := uint32(d.readQueueLength.Load())
	if d.store.IsSyncing() {
		length += longOperationLength
	}
	return length
}

// isThrottled reports whether a request must wait for the disk's share of background time.
func (d *disk) isThrottled(call *rpc.Call, isBackground bool) bool {
	return isBackground && d.isHardDisk() && (call.KeyID() == protocol.NodeKeyID)
}

// startDeviceRead runs readFromDevice on a goroutine, and counts it in the queue length meanwhile.
func (d *disk) startDeviceRead(call *rpc.Call, key readKey, response *protocol.ReadFragmentResponse) {
	length := int32(1)
	if key.blocks.Count > maxInlineBlockCount {
		length = longOperationLength
	}
	d.readQueueLength.Add(length)
	go func() {
		defer d.readQueueLength.Add(-length)
		d.readFromDevice(call, key, response, nil)
	}()
}

// readAheadIfStreamed spares a hard disk one seek for each further read of the fragment.
func (d *disk) readAheadIfStreamed(key readKey) {
	isAligned := (key.blocks.ByteCount == 0) && (key.blocks.First%streamBlockCount == 0)
	if d.isHardDisk() && (key.isStreamed || (isAligned && (key.blocks.Count >= streamBlockCount))) {
		d.store.ReadAhead(key.fragmentID)
	}
}
