package storage

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// Scrubs begin at least this many repair delays apart.
	scrubPeriodRepairDelays = 100
	scrubPageSize           = 256
	// minScrubCostBytes is charged for a smaller fragment, whose cost is the seek.
	minScrubCostBytes = 16 << 10
)

// scrubber verifies every fragment of a disk, at scrub_bytes_per_second. A scrub omits the fragments that are written
// or moved after it began, so that it ends at any rate of writes. A move verifies its fragment.
type scrubber struct {
	disk    *disk
	store   *segment.Store
	limiter *rate.Limiter

	formatScrubbedAt time.Time
}

func newScrubber(d *disk, store *segment.Store) *scrubber {
	return &scrubber{disk: d, store: store, limiter: newByteLimiter()}
}

// newByteLimiter returns a limiter that admits one client's fragment at a time. The caller sets its rate.
func newByteLimiter() *rate.Limiter { return rate.NewLimiter(1, protocol.MaxFragmentBytes) }

func (s *scrubber) run(ctx context.Context) {
	for {
		view, record := s.disk.waitForRecord(ctx)
		if record == nil {
			return
		}
		settings := view.Settings()
		isInProgress := len(s.store.GetProgress().ScrubCursor) > 0
		s.scrubFormatIfDue(settings.RepairDelay())
		if isInProgress || s.beginIfDue(scrubPeriodRepairDelays*settings.RepairDelay()) {
			s.limiter.SetLimit(rate.Limit(settings.ScrubBytesPerSecond))
			err := s.scrubPage(ctx, record.Id, settings.ShardCount)
			if err == nil {
				continue
			}
			if ctx.Err() == nil {
				s.disk.logger.Warn("the scrub is interrupted", "error", err)
			}
		}
		_ = async.Sleep(ctx, settings.RepairDelay())
	}
}

func (s *scrubber) scrubFormatIfDue(period time.Duration) {
	if time.Since(s.formatScrubbedAt) < period {
		return
	}
	s.formatScrubbedAt = time.Now()
	err := s.store.ScrubFormat()
	if err != nil {
		s.disk.logger.Warn("cannot scrub the FORMAT file", "error", err)
	}
}

// beginIfDue records the start of a scrub if the last one began a period ago, or in the future.
func (s *scrubber) beginIfDue(period time.Duration) bool {
	now := s.disk.options.WallClock()
	if now.Sub(time.UnixMilli(s.store.GetProgress().ScrubStartUnixMs)).Abs() < period {
		return false
	}
	s.store.UpdateProgress(func(progress *segment.Progress) {
		progress.ScrubEndPosition = 0
		progress.ScrubStartUnixMs = now.UnixMilli()
		progress.ScrubCursor = make([]byte, protocol.FragmentIDSize)
	})
	return true
}

func (s *scrubber) scrubPage(ctx context.Context, diskID protocol.DiskID, shardCount uint32) error {
	endPosition := s.store.GetEndPosition()
	if s.store.GetProgress().ScrubEndPosition == 0 {
		s.store.UpdateProgress(func(progress *segment.Progress) { progress.ScrubEndPosition = endPosition })
	}
	current := s.store.GetProgress()
	ids, next, err := s.store.ScanFragmentsBefore(current.ScrubEndPosition, current.ScrubCursor, scrubPageSize)
	if err != nil {
		return err
	}
	for _, id := range ids {
		var size int
		err := s.disk.getBackgroundLimiter().Run(ctx, func() (err error) {
			size, err = s.store.Verify(id)
			return err
		})
		code := protocol.GetCode(err)
		if code == protocol.Code_CORRUPT {
			s.disk.corruptCount.Add(1)
			s.disk.logger.Error("found a corrupt fragment", "error", err)
			s.disk.reportFragment(ctx, diskID, id.AttemptID().ShardID(shardCount), id)
		} else if err != nil && code != protocol.Code_NOT_FOUND {
			return err
		}
		s.disk.scrubbedBytes.Add(uint64(size))
		err = async.WaitForTokens(ctx, s.limiter, max(size, minScrubCostBytes))
		if err != nil {
			return err
		}
	}
	s.store.UpdateProgress(func(progress *segment.Progress) { progress.ScrubCursor = next })
	if len(next) == 0 {
		return s.store.ScrubSummaries(ctx)
	}
	return nil
}
