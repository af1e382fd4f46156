package segment

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

const (
	maxQueuedSummaryCount = 16
	// summaryScanDelay precedes the search for missing summaries, so that it does not compete with a restart.
	summaryScanDelay = time.Minute
	// One scan of the index collects up to about summaryBatchBytes of records, summaryScanPageSize rows at a time.
	summaryBatchBytes   = 64 << 20
	summaryScanPageSize = 16 << 10
)

type pendingSummary struct {
	segmentID      uint32
	encodedRecords []byte
}

// summarizer writes the summaries, so that no commit waits for one. A committer supplies the records of the segment
// that it seals. Those of any other segment, which a crash or v0.1.0 has left, come from a scan of the index.
type summarizer struct {
	store *Store
	queue chan pendingSummary
	// scanRequests signals that a summary may be missing.
	scanRequests chan struct{}
}

func newSummarizer(store *Store) *summarizer {
	return &summarizer{
		store: store, queue: make(chan pendingSummary, maxQueuedSummaryCount), scanRequests: make(chan struct{}, 1),
	}
}

// enqueueSummary does not block. The segment must receive no further commit.
func (z *summarizer) enqueueSummary(summary pendingSummary) {
	select {
	case z.queue <- summary:
	default:
		async.Notify(z.scanRequests)
	}
}

// run returns once ctx has ended and the queued summaries are written.
func (z *summarizer) run(ctx context.Context) {
	scanTimer := time.After(summaryScanDelay)
	for {
		select {
		case summary := <-z.queue:
			z.saveSummary(summary)
		case <-z.scanRequests:
			if scanTimer == nil {
				scanTimer = time.After(summaryScanDelay)
			}
		case <-scanTimer:
			scanTimer = nil
			err := z.saveMissingSummaries(ctx)
			if err != nil {
				async.Notify(z.scanRequests)
			}
		case <-ctx.Done():
			z.saveQueuedSummaries()
			return
		}
	}
}

func (z *summarizer) saveQueuedSummaries() {
	for len(z.queue) > 0 {
		z.saveSummary(<-z.queue)
	}
}

// isWritable keeps summaries out of the reserve.
func (z *summarizer) isWritable() bool {
	return (z.store.Err() == nil) && (z.store.GetStats().FreeBytes > 0)
}

// saveSummary leaves a summary that it cannot write to a later scan.
func (z *summarizer) saveSummary(summary pendingSummary) {
	if !z.isWritable() {
		async.Notify(z.scanRequests)
		return
	}
	err := z.store.writeSummary(summary.segmentID, summary.encodedRecords)
	if err != nil {
		_ = z.store.classifyWriteError(err)
		async.Notify(z.scanRequests)
	}
}

func (z *summarizer) saveMissingSummaries(ctx context.Context) error {
	s := z.store
	exists, err := s.listSummaryNames()
	if err != nil {
		return s.classifyWriteError(err)
	}
	batch := map[uint32][]byte{}
	var batchBytes int
	for _, segmentID := range s.index.listSealedSegments() {
		if exists[s.formatFileName(segmentID)] || s.index.hasUnreadablePage(segmentID) {
			continue
		}
		maxBytes := s.index.getUsage(segmentID).computeMaxSummaryBytes()
		batch[segmentID] = make([]byte, 0, maxBytes)
		batchBytes += maxBytes
		if batchBytes >= summaryBatchBytes {
			err = z.saveBatch(ctx, batch)
			if err != nil {
				return err
			}
			clear(batch)
			batchBytes = 0
		}
	}
	return z.saveBatch(ctx, batch)
}

func (u segmentUsage) computeMaxSummaryBytes() int {
	const recordBytes = protocol.FragmentIDSize + entryPrefixSize + checksum.EntrySize
	return int(u.fragmentCount)*recordBytes + getTableSize(int(u.storedBytes)) + summaryTrailerSize
}

// saveBatch summarizes the segments that are the keys of batch. A sealed segment gains no
// fragment, so the scan finds each one that is still live at its end.
func (z *summarizer) saveBatch(ctx context.Context, batch map[uint32][]byte) error {
	if len(batch) == 0 {
		return nil
	}
	if !z.isWritable() {
		return z.store.newFullError()
	}
	scanPage := func(start []byte, _ int) (rows []indexRow[entry], next []byte, err error) {
		err = z.runStep(ctx, func() (err error) {
			rows, next, err = z.store.index.scanEntries(start, summaryScanPageSize)
			return err
		})
		return rows, next, err
	}
	err := visitRows(scanPage, func(scanned indexRow[entry]) error {
		encoded, isSelected := batch[scanned.value.segmentID]
		if isSelected {
			batch[scanned.value.segmentID] = appendSummaryRecord(encoded, record{scanned.id, scanned.value})
		}
		return nil
	})
	for segmentID, encoded := range batch {
		if err != nil {
			break
		}
		err = z.runStep(ctx, func() error {
			z.saveSummary(pendingSummary{segmentID, encoded})
			return nil
		})
	}
	return err
}

// runStep runs a part of a scan as background work, after the summaries that have been queued meanwhile.
func (z *summarizer) runStep(ctx context.Context, step func() error) error {
	z.saveQueuedSummaries()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return z.store.background.Load().Run(ctx, step)
}
