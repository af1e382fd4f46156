package multiraft

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const memTableCheckInterval = time.Second

// flushOutgrownMemTables runs until the host closes.
//
// Pebble's memtable starts at 256 KiB and doubles when it is full, and the full ones stay until they add up to half
// of MemTableBytes. So after a start or a rise of the write rate, each read would search up to seven skip lists.
// A table has a Bloom filter instead.
func (h *Host) flushOutgrownMemTables() {
	for async.Sleep(h.ctx, memTableCheckInterval) == nil {
		metrics := h.db.Metrics()
		if (metrics.MemTable.Count == 1) || (metrics.Flush.NumInProgress > 0) {
			continue
		}
		err := h.flushDatabasePaced()
		if err != nil {
			h.fail(err)
		}
	}
}
