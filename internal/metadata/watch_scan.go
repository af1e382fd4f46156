package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/changelog"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWatchScanRows bounds the rows that one request reads, however few of them match.
const maxWatchScanRows = 16 << 10

// beginScanIfNeeded starts a scan for a position that the window does not cover. It does so for an initial position
// too, whose watcher expects the current objects and not their history.
func beginScanIfNeeded(position *protocol.WatchPosition, window *changelog.Window) {
	isCovered := (position.NextIndex >= window.FirstIndex) && (position.NextIndex != protocol.FirstWatchIndex)
	// A scan that has read no row yet takes the latest end, so that the window still covers that when it finishes.
	if !isCovered && (position.ScanKey == "") && (position.NextIndex < window.EndIndex) {
		position.ScanEndIndex = window.EndIndex
	}
}

// watchScan reads one page of current objects for the positions of a watchQuery that have a scan in progress.
type watchScan struct {
	*watchQuery
	yield    func() error
	rowCount int
}

// scanShards continues the scans of positions, one shard after another.
func (q *watchQuery) scanShards(ctx context.Context, positions []*protocol.WatchPosition) error {
	// The scans that have begun come first.
	slices.SortStableFunc(positions, func(a, b *protocol.WatchPosition) int {
		return cmp.Compare(b.ScanKey, a.ScanKey)
	})
	q.remainingBytes = maxWatchPageBytes
	job := newScanJob(q.call, iteratorBytes+2*maxWatchPageBytes)
	return q.server.scans.watchScans.RunJob(ctx, job, func(yield func() error) error {
		scan := &watchScan{watchQuery: q, yield: yield}
		defer func() { q.server.metrics.watchScannedRows.Add(float64(scan.rowCount)) }()
		for _, position := range positions {
			read := q.server.shards[position.ShardId].beginRead()
			err := read.checkResult(scan.scanShard(read.machine, position))
			if (err != nil) || scan.isPageFull() {
				return err
			}
		}
		return nil
	})
}

func (s *watchScan) isPageFull() bool {
	return (s.remainingBytes <= 0) || (s.rowCount >= maxWatchScanRows)
}

func (s *watchScan) scanShard(machine *shard.Shard, position *protocol.WatchPosition) (err error) {
	firstVersion, err := machine.GetFirstVersion(s.filter.BucketID)
	if err != nil {
		return err
	}
	firstVersion = max(firstVersion, position.NextIndex)
	iterator, err := s.server.newScopedIterator(machine, s.filter.BucketID, s.filter.Prefix, s.scope)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	suffix := []byte(s.filter.Suffix)
	for hasKey := iterator.SeekGE([]byte(position.ScanKey)); hasKey; hasKey = iterator.Next() {
		if s.isPageFull() {
			position.ScanKey = string(iterator.Key())
			return nil
		}
		s.rowCount++
		if bytes.HasSuffix(iterator.Key(), suffix) {
			object := iterator.Entry().Object
			if (object.Version >= firstVersion) && (object.Version < position.ScanEndIndex) {
				err = s.addEvent(machine, string(iterator.Key()), object.Version, encodeWatchedObject(object))
			}
			if err != nil {
				return err
			}
		}
		err = s.yield()
		if err != nil {
			return err
		}
	}
	position.NextIndex = position.ScanEndIndex
	position.ScanEndIndex = 0
	position.ScanKey = ""
	return nil
}
