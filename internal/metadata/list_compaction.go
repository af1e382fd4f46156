package metadata

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	// minCompactedSkipCount skipped rows, or some 10 ms of listings, justify a pass of compactions.
	minCompactedSkipCount = 100_000
	// A pass is followed by a pause of compactionPauseFactor times its duration, and at least minCompactionPause.
	minCompactionPause    = 5 * time.Second
	compactionPauseFactor = 10
)

// runListingCompactions compacts the ranges in which listings step over deleted rows, until the server closes.
func (s *Server) runListingCompactions() {
	var compactedSkipCount uint64
	for pause := minCompactionPause; async.Sleep(s.ctx, pause) == nil; {
		startTime := time.Now()
		if s.tombstones.GetSkippedRowCount() >= compactedSkipCount+minCompactedSkipCount {
			s.host.CompactRanges(s.ctx, s.tombstones.TakeRanges())
			compactedSkipCount = s.tombstones.GetSkippedRowCount()
		}
		pause = max(compactionPauseFactor*time.Since(startTime), minCompactionPause)
	}
}
