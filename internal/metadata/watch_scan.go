package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxWatchScanRows bounds the keys that one request reads from histories, however few of them match,
// and again those from scans.
const maxWatchScanRows = 16 << 10

// watchScan reads one page from the database, for the positions of a watchQuery that the change log does not cover.
type watchScan struct {
	*watchQuery
	historyRanges []historyRange
	// keyPositions have a scan of the current keys in progress.
	keyPositions []*protocol.WatchPosition
	yield        func() error
	// rowCount is the used part of maxWatchScanRows.
	rowCount int
}

// historyRange is a position that its shard's commit history covers, and the index up to which it advances.
type historyRange struct {
	position *protocol.WatchPosition
	endIndex uint64
}

func (s *watchScan) isEmpty() bool { return (len(s.historyRanges) == 0) && (len(s.keyPositions) == 0) }

func (s *watchScan) isPageFull() bool {
	return (s.remainingBytes <= 0) || (s.rowCount >= maxWatchScanRows)
}

// readPage gives the histories and the scans a limit each, so that neither delays the other.
func (s *watchScan) readPage(ctx context.Context) error {
	job := newScanJob(s.call, iteratorBytes+2*maxWatchPageBytes)
	return s.server.scans.watchScans.RunJob(ctx, job, func(yield func() error) error {
		if s.server.options.DelayScan != nil {
			err := s.server.options.DelayScan(yield)
			if err != nil {
				return err
			}
		}
		s.yield = yield
		err := s.readHistories()
		s.recordRowCount()
		if err != nil {
			return err
		}
		s.remainingBytes = maxWatchPageBytes
		defer s.recordRowCount()
		return s.scanShards()
	})
}

func (s *watchScan) recordRowCount() {
	s.server.metrics.watchScannedRows.Add(float64(s.rowCount))
	s.rowCount = 0
}

// readShard calls advance, and discards its events and its change of position unless the server has led the shard
// throughout. The other shards keep their turn in the queue, and the next request gets the redirect.
func (s *watchScan) readShard(position *protocol.WatchPosition, advance func(*shard.Shard) error) error {
	read := s.server.shards[position.ShardId].beginRead()
	hasLed := func() bool { return read.checkResult(nil) == nil }
	if !hasLed() {
		return nil
	}
	previous := position.CloneVT()
	eventCount := len(s.response.Events)
	err := advance(read.machine)
	if hasLed() {
		return err
	}
	s.response.Events = s.response.Events[:eventCount]
	position.NextIndex, position.ScanEndIndex = previous.NextIndex, previous.ScanEndIndex
	position.ScanKey = previous.ScanKey
	return nil
}

func (s *watchScan) readHistories() error {
	for _, history := range s.historyRanges {
		if s.isPageFull() {
			break
		}
		err := s.readShard(history.position, func(machine *shard.Shard) error {
			return s.readHistory(machine, history)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readHistory adds the commits of one entry together, like readWindow.
func (s *watchScan) readHistory(machine *shard.Shard, history historyRange) error {
	prefix, suffix := []byte(s.filter.Prefix), []byte(s.filter.Suffix)
	var firstErr error
	nextIndex, err := machine.ReadHistory(s.server.host.DB(), shard.HistoryQuery{
		BucketID: s.filter.BucketID, Class: s.getKeyClass(),
		FirstIndex: history.position.NextIndex, EndIndex: history.endIndex,
		BeginEntry: func() bool {
			firstErr = cmp.Or(firstErr, s.yield())
			return (firstErr == nil) && !s.isPageFull()
		},
		MatchesKey: func(key []byte) bool {
			s.rowCount++
			return bytes.HasPrefix(key, prefix) && bytes.HasSuffix(key, suffix) && s.scope.ContainsKey(string(key))
		},
		AddVersion: func(key string, object *protocol.Object) {
			firstErr = cmp.Or(firstErr, s.addEvent(machine, key, object.Version, encodeWatchedObject(object)))
		},
	})
	err = cmp.Or(firstErr, err)
	if err == nil {
		history.position.NextIndex = nextIndex
	}
	return err
}

// scanShards continues the scans of keyPositions, one shard after another.
func (s *watchScan) scanShards() error {
	// The scans that have begun come first.
	slices.SortStableFunc(s.keyPositions, func(a, b *protocol.WatchPosition) int {
		return cmp.Compare(b.ScanKey, a.ScanKey)
	})
	for _, position := range s.keyPositions {
		err := s.readShard(position, func(machine *shard.Shard) error { return s.scanShard(machine, position) })
		if (err != nil) || s.isPageFull() {
			return err
		}
	}
	return nil
}

func (s *watchScan) scanShard(machine *shard.Shard, position *protocol.WatchPosition) (err error) {
	firstVersion, err := machine.GetFirstVersion(s.filter.BucketID)
	if err != nil {
		return err
	}
	firstVersion = max(firstVersion, position.NextIndex)
	rows, err := machine.NewWatchIterator(s.server.host.DB(), s.filter.BucketID, s.getKeyClass(), s.filter.Prefix)
	if err != nil {
		return err
	}
	iterator := restrictIterator(rows, s.filter.Prefix, s.scope)
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	suffix := []byte(s.filter.Suffix)
	for hasKey := iterator.SeekGE([]byte(position.ScanKey)); hasKey; hasKey = iterator.Next() {
		if s.isPageFull() {
			position.ScanKey = string(iterator.Key())
			return nil
		}
		s.rowCount++
		if bytes.HasSuffix(iterator.Key(), suffix) {
			object := rows.FindObject(firstVersion, position.ScanEndIndex)
			if object != nil {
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
