package storage

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

// writeAboveReserve is writeInBackground, unless less than reservedRatio of the disk's usable space, which omits
// the files of other programs, would stay free.
func (d *disk) writeAboveReserve(ctx context.Context, fragment segment.Fragment, reservedRatio float32) error {
	size := int64(len(fragment.Data))
	pendingBytes := d.pendingBackgroundBytes.Add(size)
	defer d.pendingBackgroundBytes.Add(-size)
	stats := d.store.GetStats()
	reservedBytes := int64(float64(reservedRatio) * float64(stats.StoredBytes+stats.FreeBytes))
	if (reservedBytes > 0) && (int64(stats.FreeBytes)-pendingBytes < reservedBytes) {
		return protocol.Errorf(protocol.Code_DISK_FULL,
			"the disk has %d free bytes, and background work leaves %d of them to puts", stats.FreeBytes, reservedBytes)
	}
	return d.writeInBackground(ctx, []segment.Fragment{fragment})
}
