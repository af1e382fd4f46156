package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A summary is a file with the records of one sealed segment, so that recovery need not read each header. It lists
// every live fragment of the segment, possibly dead ones, and no torn one. It is derived: any summary may be missing.

const (
	summaryVersion = 1
	// The trailer has the segment's size (8), the version (4) and the checksum (8).
	summaryTrailerSize   = 20
	temporarySummaryName = "next"
)

var (
	errSummaryInvalid = errors.New("the summary is damaged or does not match its segment")
	errSummaryVersion = errors.New("the summary has an unsupported version")
	// errSummaryUnreadable may be transient.
	errSummaryUnreadable = errors.New("the summary is unreadable")
)

func appendSummaryRecord(encoded []byte, r record) []byte {
	return appendEntry(append(encoded, r.id[:]...), r.entry)
}

func appendSummaryTrailer(encodedRecords []byte, seed uint64, segmentBytes int64) []byte {
	encoded := byteOrder.AppendUint64(encodedRecords, uint64(segmentBytes))
	encoded = byteOrder.AppendUint32(encoded, summaryVersion)
	return byteOrder.AppendUint64(encoded, xxh3.HashSeed(encoded, seed))
}

// parseSummary returns the records in the order of their positions.
func parseSummary(contents []byte, seed uint64, segmentBytes int64) ([]record, error) {
	if len(contents) < summaryTrailerSize {
		return nil, errSummaryInvalid
	}
	remaining := contents[:len(contents)-summaryTrailerSize]
	trailer := contents[len(remaining):]
	version := byteOrder.Uint32(trailer[8:])
	switch {
	case byteOrder.Uint64(trailer[12:]) != xxh3.HashSeed(contents[:len(contents)-8], seed):
		return nil, errSummaryInvalid
	case version != summaryVersion:
		return nil, fmt.Errorf("%w: %d, expected %d", errSummaryVersion, version, summaryVersion)
	case byteOrder.Uint64(trailer) != uint64(segmentBytes):
		return nil, errSummaryInvalid
	}
	const prefixSize = protocol.FragmentIDSize + entryPrefixSize
	var records []record
	for len(remaining) > 0 {
		if len(remaining) < prefixSize {
			return nil, errSummaryInvalid
		}
		dataSize := parseLocation(remaining[protocol.FragmentIDSize:]).size
		end := min(prefixSize+getTableSize(int(dataSize)), len(remaining))
		parsed, isValid := parseEntry(remaining[protocol.FragmentIDSize:end])
		if !isValid {
			return nil, errSummaryInvalid
		}
		records = append(records, record{protocol.FragmentID(remaining), parsed})
		remaining = remaining[end:]
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.dataPage, b.dataPage) })
	return records, nil
}

func (s *Store) getSummarySeed(segmentID uint32) uint64 {
	return s.identity.Salt ^ uint64(newPosition(segmentID, 0))
}

// readSummary reads a summary from the device, with one request.
func (s *Store) readSummary(segmentID uint32) ([]record, error) {
	fileSystem := s.options.FS
	path := s.getFilePath(summariesDirectory, segmentID)
	summaryInfo, err := fileSystem.Stat(path)
	if err != nil {
		return nil, err
	}
	segmentInfo, err := fileSystem.Stat(s.getFilePath(segmentsDirectory, segmentID))
	if err != nil {
		return nil, err
	}
	contents := make([]byte, summaryInfo.Size())
	err = fileSystem.ReadUncachedAt(path, contents, 0)
	if err != nil {
		return nil, err
	}
	return parseSummary(contents, s.getSummarySeed(segmentID), segmentInfo.Size())
}

// loadSummary is readSummary, but replaces an invalid summary. The caller decides on errSummaryUnreadable.
func (s *Store) loadSummary(segmentID uint32) (records []record, exists bool, err error) {
	records, err = s.readSummary(segmentID)
	switch {
	case err == nil:
		return records, true, nil
	case errors.Is(err, fs.ErrNotExist):
		return nil, false, nil
	case errors.Is(err, errSummaryVersion) || !s.isDeviceReadable():
		return nil, false, err
	case errors.Is(err, errSummaryInvalid):
		return nil, false, s.replaceSummary(segmentID, err)
	}
	return nil, false, fmt.Errorf("%w: %w", errSummaryUnreadable, err)
}

// replaceSummary removes a summary so that it is written again, unless it may list fragments that the index lacks.
func (s *Store) replaceSummary(segmentID uint32, cause error) error {
	if s.index.hasUnreadablePage(segmentID) {
		return nil
	}
	s.options.Logger.Warn("replacing a damaged summary", "segment", segmentID, "error", cause)
	async.Notify(s.summarizer.scanRequests)
	return s.removeSummary(segmentID)
}

// keepSummaryIfCurrent removes a summary unless a header of the segment confirms one of its records. v0.1.0 leaves
// the summary of a segment that it unlinks, and can give the number to another segment of the same size.
func (s *Store) keepSummaryIfCurrent(segmentID uint32, records []record) (isCurrent bool, err error) {
	locations := make(map[protocol.FragmentID]location, len(records))
	for _, r := range records {
		locations[r.id] = r.location
	}
	err = s.scanGroups(newPosition(segmentID, 0), math.MaxUint32, func(g group) (bool, error) {
		isCurrent = slices.ContainsFunc(g.records, func(r record) bool { return locations[r.id] == r.location })
		return !isCurrent, nil
	})
	if (err != nil) || isCurrent {
		return isCurrent, err
	}
	return false, s.removeSummary(segmentID)
}

// writeSummary omits the sync of the directory, since the next Open notices a missing summary.
func (s *Store) writeSummary(segmentID uint32, encodedRecords []byte) error {
	fileSystem := s.options.FS
	segmentPath := s.getFilePath(segmentsDirectory, segmentID)
	segmentInfo, err := fileSystem.Stat(segmentPath)
	if err != nil {
		return ignoreNotExist(err)
	}
	temporaryPath := s.joinPath(summariesDirectory, temporarySummaryName)
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(appendSummaryTrailer(encodedRecords, s.getSummarySeed(segmentID), segmentInfo.Size()))
	err = errors.Join(err, file.SyncData(), file.Close())
	if err == nil {
		err = fileSystem.Rename(temporaryPath, s.getFilePath(summariesDirectory, segmentID))
	}
	if err != nil {
		return err
	}
	// The maintainer may have unlinked the segment meanwhile.
	_, err = fileSystem.Stat(segmentPath)
	if errors.Is(err, fs.ErrNotExist) {
		return s.removeSummary(segmentID)
	}
	return err
}

func (s *Store) removeSummary(segmentID uint32) error {
	if s.options.IsReadOnly {
		return nil
	}
	return ignoreNotExist(s.options.FS.Remove(s.getFilePath(summariesDirectory, segmentID)))
}

// listSummaryNames returns the set of files in the summaries directory.
func (s *Store) listSummaryNames() (map[string]bool, error) {
	names, err := s.options.FS.List(s.joinPath(summariesDirectory))
	exists := make(map[string]bool, len(names))
	for _, name := range names {
		exists[name] = true
	}
	return exists, err
}

// removeStaleSummaries durably removes all but those of segmentIDs, because a new segment may reuse a number.
func (s *Store) removeStaleSummaries(segmentIDs []uint32) error {
	staleNames, err := s.listSummaryNames()
	for _, segmentID := range segmentIDs {
		delete(staleNames, s.formatFileName(segmentID))
	}
	for name := range staleNames {
		err = errors.Join(err, s.options.FS.Remove(s.joinPath(summariesDirectory, name)))
	}
	return errors.Join(err, filesystem.SyncDirectory(s.options.FS, s.joinPath(summariesDirectory)))
}

// ScrubSummaries reads every summary from the device, and has the damaged ones written again.
func (s *Store) ScrubSummaries(ctx context.Context) error {
	for _, segmentID := range s.index.listSealedSegments() {
		err := s.background.Load().Run(ctx, func() error {
			_, _, err := s.loadSummary(segmentID)
			if errors.Is(err, errSummaryUnreadable) {
				err = s.replaceSummary(segmentID, err)
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}
